# An objection could make a node keep far too much, or for far too long

A model tester found it by reading the code, and showed it in the simulator.

**How it showed.** After one objection a full group could fill and free its quota again and again, and the node kept it all, past its spent budget. And a relay that took an objection while it was cut off, with its clock 1,000 hours ahead, erased nothing of that board when the day was over.

**Cause.** Any objection stopped the early erasure that bounds a full group. And an objection was dated by the node's own clock if there was no agreed date.

**Fix.** Only an unanswered objection stops that erasure, and the group's trims then wait for the snapshot that answers it. An objection is noted once the node has an agreed date. One that comes in a busy turn now waits too, where it was dropped.

**Test.** `objections_neither_let_a_group_fill_the_disk_nor_keep_it_full` and `an_objection_holds_no_longer_for_a_wrong_clock_of_the_relay_that_takes_it`, in `crates/sim/tests/edits/trimmed/undoing.rs`.
