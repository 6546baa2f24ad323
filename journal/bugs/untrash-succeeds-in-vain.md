# `untrash` succeeded and did nothing

**Fixed.** A model tester found this with the npm package and the command line. A device that had not read the trashing called `untrash`, was told that it was saved, and the board stayed in the trash.

**Cause.** The trash is a mark in the index, and the call deleted only the marks that the device had seen.

**Fix.** Unless the index is synced and had a mark, the call is stored and counts as unsaved work. The device syncs the index, or reads all that is in reach, and then deletes the marks that are dated up to a minute after the call.
An entry that says "out of the trash since" would have needed no waiting, but devices of release 0.8 would ignore it, and they purge.

**Tests.** `a_board_leaves_the_trash_although_the_device_had_not_read_that_it_was_there` and `but_not_if_it_was_put_there_well_after_the_call`.

**Cost.** Such a call takes one more sync before it is saved.
