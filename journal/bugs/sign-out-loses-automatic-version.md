# Signing out lost the automatic version

**How it showed.** A model tester of 230106d0 found it. A member erased a board, waited for `saved` and signed out. The board had no version. Leaving the group did the same.

**Cause.** The small edit overtook the version's upload, which no count of unsaved work included.

**Fix.** `BoardStatus::unsaved_versions` is part of the unsaved work. It includes a copy that waits for the date.

**Test.** `a_device_has_unsaved_work_until_its_automatic_version_is_listed` in the simulator. `leaving_waits_for_it_too` has the leave.

**Cost.** Once an hour, a board's state is `saved` only after its version's upload. Edits are not delayed.
