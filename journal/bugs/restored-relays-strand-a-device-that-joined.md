# A device could not hand its own join back to restored relays

**Found by** a model tester of 230106d0.

**How it showed.** A device let itself in and saved an edit, and all five relays were then restored from backups. The device never synced again, or went on in a history of its own.

**Cause.** It started from a Welcome and kept no certified epoch, and no other member had seen that epoch.

**Fix.** A device that a secret's seat has let in fetches and keeps the epochs since that seat was given, up to 16. Keeping only its own was not enough for a link code that was made after the backups. If another member commits before the device connects, the group still has two histories, and the device does not notice.

**Tests.** `a_device_that_has_let_itself_in_hands_that_epoch_back`.

**Cost.** One more fetch, of up to 16 epochs, before such a device's first sync ends.

**Still open.** A device that is over 16 to 48 changes ahead waits for good, and a viewer cannot hand in what only it holds. Either fix has every device keep all epochs or all signed records for ever, since a backup may be of any age, and neither was built.
`a_device_that_is_far_ahead_of_restored_relays_carries_on` and `a_viewer_supplies_what_only_it_holds_to_restored_relays` are expected to fail.
