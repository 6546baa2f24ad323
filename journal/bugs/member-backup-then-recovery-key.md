# Opening an old backup made saved edits unreadable, even with the recovery key

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A device rotated its keys, saved an edit and was lost. Its backup was opened once with nobody else online. A device that the admin's recovery key then started never read the edit.

**Cause.** The backup reset the group, and its key link led to the newest key that it had, past the epochs in between. The recovery key's seat followed those epochs as a guest and held their keys.
The new device was then built from its own Welcome alone, and the guest was dropped.

**Fix.** Whatever replaces a member's state passes on its *unlinked* keys, from which links lead to all the others (`Member::unlinked_keys`, `learn_keys`). Each is checked against the history's hash.
The ordinary chore then shares them. A guest that ends or starts again leaves its keys in `Guests`.

The first idea was to copy the guest's keys at the moment of joining, and no more. That fails whenever a member seats the device before the guest has caught up, and the running backup is such a member.
It also fails after a restart. So the search is a state of its own (`key_search.rs`): a member that lacks a key follows the seat of each secret that it has. It needs no guess from the relay's
denials, since its roster shows whether the seat exists and which epochs it covers. Giving the key to the backup itself therefore mends the group too, also one that 0.4.0 has left broken.

The newest epoch's key is never taken this way. A locked-out device would think itself current, and could not follow the next commit.

**Tests.** `skipped_keys.rs` in the simulator's membership scripts, with a recovery key, an older invite link, and a device that the backup seats.

**Cost.** None in a group whose links are whole. In a broken one, a secret's Welcome and the epochs up to the gap are fetched once for each secret that the device is given.
