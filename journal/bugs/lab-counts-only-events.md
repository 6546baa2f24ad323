# The lab reported saved edits as missing that the device held

**Found by** the lab's own check, in `workloads/workday.toml` with seed 32. [A tenth of the peak](../a-tenth-of-the-peak.md#the-violations) has the schedule: the two edits were made 50 and 150 ms after the device closed the board.

**Cause.** A board that is closed while an own edit is held back stays open in the background. It merges and stores edits there and tells the app of none. The lab counted only events, and opening a stored board gives none.

**Fix.** On opening a board, the lab asks which edits it holds. We did not make the device send an event instead, since apps that count events would then hear of every edit again at each opening.

**Test.** `a_board_tells_on_opening_of_the_edits_that_it_merged_after_it_was_closed` in `crates/sim/tests/edits/lone_copies.rs` plays that schedule. The board holds the edit, and no event names it.
`workloads/workday.toml --seed 32` was then played once on a quiet machine, at d7cdcff7. The run was valid and had no violation, at 12,568 edits a second. Its longest stall was 15.1 s, which was [the lab's own doing](lab-counts-an-absence-as-a-stall.md).
The lab had declared two earlier runs void, since on a machine with three to five times as much work as it had processors its edits were made seconds late.
