# A connected writer was never asked about further boards

**How it showed.** A model tester found it. A full space got no room back, since the second writer had only ever used the first board.

**Cause.** Relays asked only those who listen to the board or to the group, and such a device listens to neither.

**Fix.** The first board's listeners count as the group's. That also works for devices of earlier releases.

**Test.** `a_writer_that_uses_only_the_first_board_confirms_the_snapshots_of_the_others` in the simulator.

**Cost.** None. A first form looked for waiting snapshots at each subscription to a first board. With that lookup, editors waited 3 s while starved relays restarted, and a test failed.
So the arrival of such a writer prompts the search only in a full group. In another it is asked only if it is connected when a relay looks at the proposal.
