# A device could not hand its own join back to restored relays

**Found by** a model tester of 230106d0.

**How it showed.** A device let itself in and saved an edit, and all five relays were then restored from backups. The device never synced again, or went on in a history of its own.

**Cause.** It started from a Welcome and kept no certified epoch, and no other member had seen that epoch.

**Fix.** A device that a secret's seat has let in fetches and keeps the epochs since that seat was given, up to 16. Keeping only its own was not enough for a link code that was made after the backups. If another member commits before the device connects, the group still has two histories, and the device does not notice.

**Tests.** `a_device_that_has_let_itself_in_hands_that_epoch_back`.

**Cost.** One more fetch, of up to 16 epochs, before such a device's first sync ends.
