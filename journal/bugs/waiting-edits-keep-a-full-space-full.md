# Waiting edits kept a full space full

**How it showed.** A model tester found it. A writer with edits waiting on five closed boards did not confirm the snapshot that would have let them in.

**Cause.** Each such board kept one of the four places for closed boards for 300 s.

**Fix.** A board whose edits have been condensed gives its place to one that waits.

**Test.** `so_does_one_whose_edits_of_many_closed_boards_wait_for_room` in the simulator.

**Cost.** None.
