# A device that was turned down waited for ever to save its own board

**Found by** a model tester of the app.

**How it showed.** A new device took a link code while offline, made a board and edited it. The code expired. The edits stayed `local`, and `whenSaved()` and `flush` never ended.

**Cause.** Relays never certify such a device's group, so it neither joins nor is removed. Only those two events decided what became of its work.

**Fix.** The work counts as refused for as long as the device is turned down, as it does for a board to which a device finds no invitation. It can be exported and discarded.
Giving the group up was not chosen, because that cannot be undone if the device's view of its directory was wrong.

**Test.** `work_on_a_board_of_a_device_whose_code_was_used_is_refused_and_can_be_exported`, in `crates/sim/tests/membership/link_codes.rs`.

## The fix kept the work from being exported

A model tester found that `board export --yjs` and `attachment get` now failed on such a device. The wait ended with the new error `TurnedDown`, and the command line gave its own copy only after a timeout or `NotMember`.
Both commands now treat the two errors alike, and so do postponed edits.

The test then showed a second cause. If the code was used by another device, the group is given up, and the device's search for a way back in never ends. That wait now fails with `TurnedDown` too.

**Tests.** `a_device_whose_code_was_used_gives_its_own_copy_of_its_work`, in `crates/tessellate/tests/end_to_end/unsaved_work.rs`, and the two in `outsiders.rs` beside it.
