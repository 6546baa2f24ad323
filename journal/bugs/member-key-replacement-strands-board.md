# Replacing the recovery key could lose a board

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** The key was replaced on a phone that had no seat in one of its user's own groups. The command succeeded. The new key had no seat there and the old one started no device, so nobody could open the board.

**Cause.** Only a member can seat the new key, and the replacement did so only where its device happened to be one.

**Fix.** The replacement has the old key in hand, so it first uses it as a recovery does. It syncs every group of its user's, and waits until it is a member there or relays have said that the key has no seat.
Only then does it list the devices and send the handover. After a restart the key is gone, and the replacement is refused if some group may still need it.

Looking for the same mistake turned up three more.

- The old key's seat may be the last holder of keys that a reset skipped. The replacement now waits until those are fetched and shared.
- The old seat's removal was asked for before the new seat. They are now asked for the other way round.
- Relays seat the new key only once the handover is confirmed, so there is a moment at which a group has only the old key's seat. No order of steps closes that. A device that the new key has started
  now accepts the old key for its seats alone, and only while some group is out of reach. That gives changed code nothing new, and it also opens boards that 0.4.0 has stranded.

The old key is held apart from a recovery's key. In one field, a revocation that was asked for meanwhile would have been signed by the key that was about to end.

**Tests.** `replacing.rs` in the simulator's membership scripts, and `replacing_the_recovery_key_first_takes_the_keys_that_only_its_seat_has`.

**Cost.** One sync of each group before the handover. A group that waits for a member adds about two seconds, until the relay's denials are believed.
