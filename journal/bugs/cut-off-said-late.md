# A device said late that it was cut off

**Found by** a model tester on 6dba9c2, who saw it once.

**Cause.** The device said so only when a dial to each other relay had failed. A dial to a silent relay fails after 5 s, so the script took 6.8 s.

**Fix.** A dial that has had no answer at all for a second and three round trips counts too. The dial itself goes on.

**Not a bug.** The tester also saw the state turn back to online on a move. In our script that happened only when the new relay had itself lost its majority less than a heartbeat's timeout before, and did not know yet.

**Test.** `a_device_among_silent_relays_soon_says_that_it_is_cut_off_and_a_move_does_not_end_that`, in `crates/sim/tests/edits/connection.rs`.
