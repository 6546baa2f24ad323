# `group clear` erased refused edits that had never been reported

A model tester found it while testing the fixes to 6dba9c2.

**How it showed.** A user edited offline, was removed, and ran `group clear`. The edit was refused and erased within that one command, which said nothing.

**Cause.** The command did not look at refused work, and the note about that comes only at a command's end.

**Fix.** It fails until `board discard`. The calls of the SDK and the package still erase refused edits, as they are documented to, since an app has been told of those by then.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_group_with_refused_work_is_cleared_only_once_that_is_discarded`.

**Cost.** One more command for such a group.
