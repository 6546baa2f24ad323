# With three full relays, `board set` exited with 3 for an edit that was saved

**Found by** a model tester of the fixes for space, before any release had it.

**Cause.** `board set` had just learnt to [read the board first](clients-set-on-stale-board-loses.md). It made do with its own relay's copy only when it was cut off. Full relays are in reach, and yet bear no witness.

**Fix.** The command also makes do with that copy once half its remaining time has passed with no sync. That covers relays that are being refilled too, which counting the full ones would not.

**Cost.** Such a command takes half to three quarters of its timeout, much as in 0.4.0. As when it is cut off, its value need not replace one that its own relay lacks.

**Test.** `an_edit_is_confirmed_while_three_relays_are_full`, in `crates/tessellate/tests/end_to_end/availability.rs`.
