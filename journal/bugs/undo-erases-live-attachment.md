# Undoing a snapshot did not save an attachment that it had wrongly released

A model tester found it by reading the code, and showed it in the simulator.

**How it showed.** The edits came back, and a day later all five relays erased the attachment.

**Cause.** A release was final once a trim had noted it. The new round also took over the releases of the snapshots that it replaced.

**Fix.** A snapshot that a later round has left behind releases nothing. A trim by that round puts back on the books each retained blob that only such snapshots name.
With more releases than one notice holds, that can put back a removed attachment too, until a later notice names it.

**Test.** `an_attachment_that_a_wrong_snapshot_has_released_is_kept_and_a_removed_one_is_not`, in `crates/sim/tests/edits/trimmed/undoing.rs`. Every undo seed now has such an attachment.
