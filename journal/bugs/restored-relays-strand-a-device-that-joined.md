# A device could not hand its own join back to restored relays

**Found by** a model tester of 230106d0.

**How it showed.** A device let itself in and saved an edit, and all five relays were then restored from backups. The device never synced again, or went on in a history of its own.

**Cause.** It started from a Welcome and kept no certified epoch, and no other member had seen that epoch.

**Fix.** A device that a secret's seat has let in fetches and keeps the epochs since that seat was given, up to 16. Keeping only its own was not enough for a link code that was made after the backups.

**Tests.** `a_device_that_has_let_itself_in_hands_that_epoch_back`.

**Cost.** One more fetch, of up to 16 epochs, before such a device's first sync ends.

## Two histories

If another member commits first, relays and the device have different epochs of one number. Nothing compared them, so the device's edits were saved under a key that nobody else had.
A writer that notices lost records now fetches its newest epoch again, finds the difference, and reports a fork. The other members go on. `a_device_notices_that_restored_relays_have_another_epoch_in_place_of_its_own` shows it.

| Option | Why not |
|---|---|
| The device carries its epoch to the relay | The relay would stop the group for everyone, and the manual tells admins to repeat their removals first. |
| Relays that may be restored send each subscriber the newest epoch | That holds for 90 days after any joint reboot, and would load every group in the storm that follows. |

A device that has no seat in the relays' history gets no epoch to compare. Its edits are refused and stay unsaved, so it waits, but is told nothing wrong. A writer that has lost no record finds out at the next epoch.

## Far ahead

Restored relays need every epoch since their backups, and a device kept only 16 to 48. It now keeps a group's last 90 days, up to 1 MiB, and `a_device_that_is_far_ahead_of_restored_relays_carries_on` passes.
That much stays on the disk, and in the npm package's memory, for each busy group. A start reads it once for a group with 48 epochs or more.

Any limit leaves some backup too old, so `so_does_one_that_is_ahead_of_backups_from_over_90_days_ago` is expected to fail. Without one, each member of a group of 2,000 would keep every rotation of every other for ever. In such a group 1 MiB may be only hours.

## Viewers

A viewer has only the merged board, which nobody has signed. If relays or members took that, a viewer could write. It could hand in signed records only by keeping all of them and their snapshots, as a sixth relay.
Nothing is lost while the viewer has it, since [it publishes the board once it is made an editor](ops-k5-restore-all-five.md). `a_viewer_supplies_what_only_it_holds_to_restored_relays` is expected to fail, and no fix was built.
