# Two scripts passed by the luck of their seeds

**Found by** version 5 of the group rules, which changed every group's id in the simulator. We then played each script with eight seeds, under both versions.

## A reader never fetched the edit under a made-up graft

**How it showed.** In 5 of 16 runs, a reader whose board was synced lacked a saved edit for over a minute after the only honest relay with it had returned.

**Cause.** The other relays take the graft for the story itself, and so fetch nothing. The script passed only if the reader happened to change relays.

**First fix.** When a round of witnesses fails, the reader visits a relay that has the start of a rootless graft. One of the 16 runs still takes over a minute. We did not trace it, but a routine round asks only two other relays.

**Test.** `an_edit_under_a_made_up_graft_arrives_while_relays_still_keep_what_they_have_trimmed`.

**Fix.** [Relays now copy the story](rootless-graft-passes-for-a-copy.md), and the visit is gone. It let a liar draw readers to itself.

## A deleted paste used up the room for its own deletion

**How it showed.** In 2 of 16 runs, a writer deleted a paste that did not fit the quota, and its edits then waited for over five minutes.

**Cause.** The backlog was condensed only after a refusal. The deletion got it more room, so the rest of the paste went out first. Snapshots of those fragments then filled all room.

**Fix.** The first deletion after a refusal has the backlog condensed at once.

**Test.** `a_paste_that_does_not_fit_leaves_room_for_others_keystrokes`.

**Cost.** One more pass over the backlog.
