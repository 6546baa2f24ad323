# A paste that did not fit kept out everyone's keystrokes

**Found by** a model tester, on real processes with a quota of 1 MB.

**How it showed.** One writer imported 4 MB and was refused. Another's edit of one character was then refused too, where release 0.5 saved it.

**Cause.** Edits may go an eighth past the quota. Since [large edits are fragments](../fragments.md), one of them could use up all of that, with content that no other member can see or delete.

**Fix.** Full fragments get only half of that eighth. On real processes with a quota of 20 MB, the keystroke is then saved.

**Still open.** With 1 MB it is not, probably since one submission is larger than that room. An edit of under about 750 KB also has smaller fragments, which relays cannot tell from other edits. That is a known issue.

**Test.** `a_paste_that_does_not_fit_leaves_room_for_others_keystrokes`.

**Since then** [a reserve](paste-fills-a-small-quota.md#the-fix) has fixed it under small quotas too.
