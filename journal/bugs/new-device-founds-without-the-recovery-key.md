# A new device saved edits that only it could ever read

**Found by** a model tester, before the release.

**How it showed.** A device that was just recovered or linked made a board before it had read its user's directory. Its first edit was called saved, the device was lost, and the recovery key never got into the group. That happened in 8 of 8 scripted runs.

**Cause.** The recovery key had moved into epoch 0, and the wait for its seat had been deleted. But the key's package is in the directory, so such a device had none to seat. Boards that release 0.5 made offline lack it too.

**Fix.** A founder without the package adds its own user in the next epoch, and seals nothing until that has ended, as in release 0.5. A founder with the package waits for no second epoch.

**Test.** `the_current_recovery_key_opens_a_saved_edit_whatever_the_founder_knew_of_it`.
