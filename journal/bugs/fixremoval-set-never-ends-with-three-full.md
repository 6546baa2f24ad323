# With three full relays, `board set` exited with 3 for an edit that was saved

**Found by** a model tester of the fixes for space, before any release had it.

**Cause.** `board set` had just learnt to [read the board first](clients-set-on-stale-board-loses.md). It made do with its own relay's copy only when it was cut off. Full relays are in reach, and yet bear no witness.

**Fix.** The command also makes do with that copy once half its remaining time has passed with no sync. That covers relays that are being refilled too, which counting the full ones would not.

**Cost.** Such a command takes half to three quarters of its timeout, much as in 0.4.0. As when it is cut off, its value need not replace one that its own relay lacks.

**Test.** `an_edit_is_confirmed_while_three_relays_are_full`, in `crates/tessellate/tests/end_to_end/availability.rs`.

The audit in CI had failed for the same reason, with two relays down and a third on an empty disk: no team saved an edit. It passes with the fix.

**Still open.** A model tester of this fix showed its price. With three relays full and the other two paused for 16 s, 13 of 28 commands exited with 0 and left the older value, as in 0.4.0. Without the fix they would have exited with 3.
The command should read the board again after its edit is saved, at a relay that stores, and repeat the edit if it has lost. That has not been tried, and has no test yet.
