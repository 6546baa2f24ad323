# `board set` exited with 0, and the key kept its older value

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After an outage of 12 s, half of the commands lost to a value that had been saved long before.

**Cause.** The edit was made on a copy that lacked the older value, so the two were concurrent and the higher client id won.

**Fix.** The same as for [`board unset`](client-unset-offline-exits-0.md).

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed`, with six such commands.

**Cost.** A second edit when the first has lost.
