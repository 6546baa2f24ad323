# A member that was removed and added again threw away the only copy of a key

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** After a backup's reset, only Bob held the skipped key. He was removed and added again while offline. When he came back, nobody could read the edit, and the board never synced.

**Cause.** He followed the reset and the removal in one page, so he never had a seat from which to share. His new state came from the Welcome and the old roots, and overwrote the old one.
Skipping to a checkpoint kept earlier keys, and joining again did not.

**Fix.** Both now pass on the old state's unlinked keys, as [a guest does](member-backup-then-recovery-key.md).

**Test.** `a_member_that_is_removed_and_added_again_keeps_and_shares_the_skipped_keys`.

**Cost.** A device that joins again loads its old state, which it already did for its roots.

## A holder that was not added again

Only members may share keys, so the edits stayed unreadable if every holder left or was removed before it was next online.

Two ways were argued through and not built. Putting off the removal until the key is shared would let a reset protect a member from an admin. Letting former members share would let them add an epoch every ten seconds for good,
since relays cannot tell a sound link from a false one.

**Fix.** The former member mails its key links to the remaining users' inboxes (`parting_keys.rs`). The plan was to seal them to key packages, which is not needed: it followed the reset, so it holds a key that all members have.
A receiver checks each key against its hash and shares it as usual. It stores links that it cannot open yet, and passes the keys on if it has lost its own seat.

That missed the likeliest case. A leave that waits at the relays was committed by the reset itself, so the leaver never got a key in common with the backup. Sealing to the backup's standby package would last only until its next rotation,
and sealing to a last-resort package would open the key to a thief whom a rotation had shut out. So a backup's reset now leaves the removals of users to the next epoch, which follows at once.
A member cannot bring that about, since only a copy of a store rejoins afresh.

**Tests.** `a_removed_device_shares_the_skipped_keys_that_no_member_has`, `a_member_whose_leave_waited_for_the_backup_hands_back_the_skipped_keys` and `mailed_keys_wait_for_a_device_that_has_yet_to_join`.

**Cost.** Up to 32 small records, once, from a device that is removed while it holds a skipped key.

## A command that exited before the mail had left

**How it showed.** The script of the case above failed in about one run in twenty on real processes, before and after the last changes. The leaver's `sync` exited with 0, and the edit stayed unreadable until its next command, which a former member may never give.

**Cause.** The device learns of its removal during the sync, and nothing waited for the mail that this makes.

**Fix.** Mail counts as upkeep, for which every command waits up to 3 s. So does one that ends with "not a member". We did not make it part of a settled account, since a revocation waits for that, and full relays take no such mail.
The script then passed 60 times in a row, against 40 of 42 before.

**Test.** `a_removed_device_that_runs_for_only_a_moment_hands_back_the_skipped_keys`.
