# `group clear` erased refused edits that had never been reported

A model tester found it while testing the fixes to 6dba9c2.

**How it showed.** A user edited offline, was removed, and ran `group clear`. The edit was refused and erased within that one command, which said nothing.

**Cause.** The command did not look at refused work, and the note about that comes only at a command's end.

**Fix.** It fails until `board discard`. At first the calls of the SDK and the package went on erasing refused edits, since we took it that an app had been told of those. It need not have been, as for a closed board. The device itself now refuses while [the ledger](../ledger-of-unsafe-work.md) has anything of the group. `a_clear_erases_no_work_that_has_not_been_discarded` shows that for each kind of work and board.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_group_with_refused_work_is_cleared_only_once_that_is_discarded`.

**Cost.** One more command for such a group.
