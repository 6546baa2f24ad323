# A member that was removed and added again threw away the only copy of a key

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** After a backup's reset, only Bob held the skipped key. He was removed and added again while offline. When he came back, nobody could read the edit, and the board never synced.

**Cause.** He followed the reset and the removal in one page, so he never had a seat from which to share. His new state came from the Welcome and the old roots, and overwrote the old one.
Skipping to a checkpoint kept earlier keys, and joining again did not.

**Fix.** Both now pass on the old state's unlinked keys, as [a guest does](member-backup-then-recovery-key.md).

**Test.** `a_member_that_is_removed_and_added_again_keeps_and_shares_the_skipped_keys`.

**Cost.** A device that joins again loads its old state, which it already did for its roots.

**What is left.** A holder that is removed and *not* added again cannot share, since only members may. The key is then in the seats of admins' recovery keys, and giving one of those to a member mends the group.
Two other ways were argued through and not built. Putting off the removal would let a reset protect a member from an admin. Letting former members share would let them add an epoch every ten seconds for good,
since relays cannot tell a sound link from a false one.
`a_removed_device_shares_the_skipped_keys_that_no_member_has` shows it, and is expected to fail. Mail to the members' inboxes, sealed to their key packages, is the next thing to try.
