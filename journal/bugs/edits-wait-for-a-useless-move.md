# Edits waited for a move that could gain nothing

**Found by** the whole test suite, once the fixes for outages were merged. No release has it.

**How it showed.** With syncs of 3 s at all five relays, a keystroke stayed unseen for 1.75 s, against the test's 1.5 s.

**Cause.** A device that is stuck pauses its outbox for up to a second, since it expects to move. A device no longer moves to a relay whose disk is just as slow, so it waited out the whole second.

**Fix.** It expects no move unless two relays may have quick disks. A relay that lies about that only makes the device send some records twice.

**Test.** `so_is_one_whose_relays_all_have_slow_disks`, unchanged, in `crates/sim/tests/edits/full_downlinks.rs`. It failed with `TESSELLATE_SIM_FOUND_ALONE=1`.
