# A user's own leave overtook its earlier work

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A user worked offline, left, and came online. The leave committed first, so large edits were refused, and a saved edit named an attachment that never came.

**Cause.** Nothing ordered a change after the board's outbox.

**Fix.** A wish to leave, to be removed or to become a viewer is not signed while the device has unsaved edits or attachments to that board.

**Test.** `crates/sim/tests/edits/refused_work.rs`: `leaving_waits_for_the_work_that_came_before_it`.

**Cost.** An upload that a quota holds up also holds up the leave, and the device's later changes to that group, until the attachment is removed. The user's other devices are not waited for.
