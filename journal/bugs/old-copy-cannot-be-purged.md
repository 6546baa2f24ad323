# Nobody can purge the old copy of a detached board whose group is gone

**Open.** A model tester found it with the command line and five local nodes. Release 0.8 purges such a board.

An admin detached a board, deleted its new group, and then gave the space an owner. Each of the owner's purges failed with `moved`, and said that it must be able to write in the deleted group. Another admin of a space without an owner gets the same, and so does a device that the detacher has set up since the deletion.

**Cause.** A purge [waits for a last pass](../nothing-is-left-behind.md) unless the device knows that the new group is deleted. Only a device that had a seat there knows that. To any other, a deleted group looks like a private one.

**What to do.** Purge on a device that was in the deleted group, and make its user the owner for that if need be.

**What a fix needs.** The space's roster must record that the new group has ended, or relays must prove that to outsiders. Both change a format, and neither has been tried.

**Test.** `an_owner_who_was_never_on_a_deleted_board_can_purge_its_old_copy` is expected to fail.
