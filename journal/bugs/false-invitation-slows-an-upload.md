# A false invitation slowed an upload by a third

In seed 179242263, at 54684a78, a device at 64 kbit/s left an honest relay every 30 s, and lost the chunk on its way each time.

**Cause.** A liar had changed the group's id in an invitation. A device that gets no Welcome tries up to six other relays, in case its own hides it. Anyone can send such an invitation.
We first suspected the witnesses, since the liar also claimed records that nobody had.

**Fix.** That move waits while the device is uploading, unless a sync waits for the answer or the relay gives none. So a relay that does hide a Welcome can now do that until an upload ends.

`a_false_invitation_moves_no_device_that_is_uploading` shows it.
`so_does_a_newcomer_that_is_uploading` shows the price, and is expected to fail.
