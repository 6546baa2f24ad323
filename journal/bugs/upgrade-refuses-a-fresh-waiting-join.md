# A join that 0.6 stored after a leave was refused after the upgrade

**Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** A user left a group, asked offline on 0.6 to join again, and upgraded. The join was refused as older than the leave, in both runs. Release 0.6.0 refuses a leaver's old link too.

**Cause.** An older store has no `Wish::asked_on`, which then counts as 0, so [the check for stale joins](stale-join-undoes-a-leave.md) takes the join for 57 years old.

**Fix.** The check falls back on the date in the ledger of changes. It costs nothing.

**Test.** `a_join_that_release_0_6_has_stored_is_as_old_as_its_change`.
