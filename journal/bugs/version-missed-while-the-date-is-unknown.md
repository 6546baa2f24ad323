# An erasure came ahead of the automatic version

A model tester found it on real relays whose clocks were two hours ahead of the command line's. One of ten erasing commands left no version.
In another run a version was listed, and restoring it did not bring back the attachment that had been removed, most likely for the same reason.

**Cause.** A device whose clock disagrees with its relay's asks all relays for the date, and its board can be synced before they answer. An edit in between was treated like one made offline.
So the version came with a later edit, which was too late, or never if the program exited. The scripts moved all clocks together and then waited, so they did not get there.

**Fix.** Before its first edit without a date, the device keeps a copy of the synced board in memory, with its epoch and tick. The date then decides whether that becomes a version, and upkeep waits for it.
Dating the version by one clock would be shorter. But a wrong date makes writers thin out this version or a right one.

**Test.** `a_board_is_kept_as_it_was_left_by_a_device_that_is_still_asking_for_the_date`.
