# A pardon let an earlier thief back in

**Found by** a model tester of the [fix that brought pardons](member-undone-revocation-stays.md), before any release had it.

**How it showed.** A laptop revoked a stolen phone. Later the laptop was lost, and was revoked with the recovery key. The phone then asked for its seats, got them, and read and wrote.

**Cause.** The key pardoned every device that the lost one had ever revoked. Nothing in a directory tells a thief's revocation from the user's own. The same list was also taken from the revoker's own copy of the directory, so a revocation that was asked for offline
pardoned too few, which the tester showed as well.

**Fix.** The key pardons the device that it is given to, and those that the user names to keep. That needs no list.

**Cost.** A user whose other devices a thief has revoked must name them.

**Still open.** As in 0.4.0, the directory voids all the lost device's revocations. The phone is listed as in use again, and gets a seat in groups that the user enters later, unless it is revoked once more.
The key should restate those revocations that it does not pardon. That changes what the manual has promised of `--with-recovery-key`, and has not been tried.

A pardoned device also cannot use an invite link to a group that its user has meanwhile left, since a join carries no pardon. An admin can add the user.

**Tests.** `only_a_device_that_the_user_names_is_pardoned`. `a_device_stays_revoked_when_its_revoker_is_revoked_with_the_recovery_key` and `a_pardoned_device_joins_by_a_link` are expected to fail.
