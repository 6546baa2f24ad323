# A device keeps too few epochs for two relays of several nodes

**Found by** a model tester of [the fix for edits in an epoch that relays lack](record-saved-in-epoch-relays-lack.md). **It is open,** and no fix has been tried.

**How it shows.** At two relays, only the node that owns the group is down for 20 changes. Then only those two relays are up. An edit is saved there, and another member cannot read it until a third relay returns.

**Cause.** A device keeps 256 epochs in place of 16 only while two relays are out of reach, and a gateway counts a relay if any of its nodes answers. The device should keep an epoch until four of the group's owners hold it.

**Test.** `an_edit_can_be_read_at_two_relays_whose_owners_alone_were_down`, which is expected to fail.
