# An add that was taken back committed from a backup

**Found by** a model tester, before the release of 0.7.0.

**How it showed.** Offline, an admin added a guest, made a backup and removed the guest. Both changes were refused. The restored backup committed the add, and the guest read the board.

**Cause.** The device refused the overtaken add without signing it, and the removal of a user who is no member left no trace.

**Fix.** Such a removal supersedes the unsigned adds of every device that enters its epoch. That changes no roster, so it works under any rules.
A backup that skips the epoch for a checkpoint, which takes 90 days, finds only a refusal for an unknown target in the roster, which names no user. It then refuses its unsigned adds of users who are no members.
A trace of the user would be exact, but would need version 5 of the rules. Refusing all such adds after any skip was tried first, and broke the test of a harmless one.

**Tests.** `an_add_that_was_taken_back_does_not_commit_from_a_backup`, `nor_from_one_that_starts_from_a_checkpoint`.

**Cost.** An add that has waited on a device for over 90 days must be asked for again after an unrelated refusal of that kind.
