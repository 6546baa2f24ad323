# A thief's link codes locked the recovery key out

**Found by** a model tester of 230106d0.

**How it showed.** After 126 link codes, a sole admin's recovery never got into its group, and `recover` exited with 0.

**Cause.** The limit of 128 seats also held for devices that the recovery key starts, and that key's seat can commit nothing that makes room. The limit on revoked devices kept an editor out in the same way.

**Fix.** Under [version 5](../rules-version-5.md) whatever the key certifies has limits that no device can reach, and an admin's has none. Under older rules the refused seat is now listed among the device's changes.

**Tests.** `a_thiefs_link_codes_do_not_keep_the_recovery_key_out`, `used_link_codes_do_not_count_as_revoked_devices_and_a_full_list_keeps_no_recovery_out`.

**Cost.** A viewer can take 256 seats with its key, and make its list of revoked devices 4,096 long.

**Under older rules.** `recover` and `device join` now exit with 1 and name the group, as `a_recovery_that_a_group_has_no_room_for_fails` checks.
The key still stays out until `safeguards` is on. Relays and members of release 0.6 replay the epoch, and by their rules it is refused, so no change on one side can seat it.
