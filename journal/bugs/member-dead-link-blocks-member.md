# A dead invite link shut a member out of its group

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A member that had yet to join an old group opened a mistyped or expired link. The join never ended, and the device never used its own Welcome, whatever anyone did.

**Cause.** It fetched its own Welcome's chapters with the link's proof, which relays refused. Each Welcome also counted as a sign of life for the link, so the link was never refused.

**Fix.** As [for a secret without a seat](member-new-device-never-joins-older-group.md). Each guest now counts its own denials. Two more ways to wait for ever were found by reading, and closed:
a link that expired while its guest was following the epochs, and an app that synced so often that the count of denials always began again.

**Tests.** `a_dead_link_does_not_keep_a_member_from_its_own_welcome` and `a_sync_that_began_beside_a_dead_link_goes_on_to_wait_for_a_member`.

**Cost.** None.
