# A connected writer was never asked about further boards

**How it showed.** A model tester found it. A full space got no room back, since the second writer had only ever used the first board.

**Cause.** Relays asked only those who listen to the board or to the group, and such a device listens to neither.

**Fix.** The first board's listeners count as the group's. That also works for devices of earlier releases.

**Test.** `a_writer_that_uses_only_the_first_board_confirms_the_snapshots_of_the_others` in the simulator.

**Cost.** One more lookup for each subscription to a first board.
