# A reboot hid a dropped voter, and gathering forked a group

**Found by** a model tester, on the real programs. No release had it.

**How it showed.** At three relays a shard was forced to a second node, which voted for a removal and died. The first nodes came back from a reboot, and the second were taken off the maps. Another change took the removal's epoch, in 4 of 4 runs. Release 0.6.0 waits.

**Cause.** A rebooted node began a life under its old map, and noted that it was whole in it. That life ranked above the voter's, so no later life seemed to be missing.

**Fix.** [Gathered votes count only with a vouch](../gathering-votes.md#why-the-second-was-undone).

**Test.** `nor_if_reboots_of_the_earlier_owners_hide_those_losses`.

**Cost.** [A shard that moves back during its handover](shard-moved-back-never-votes.md) waits again, as in 0.6.0.
