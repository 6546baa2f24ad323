# `invite join` counted the wait for the link against its timeout

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** A user who took 20 s to paste the link was told that no relay could be reached.

**Cause.** The deadline was set before standard input was read.

**Fix.** The link is read before the session starts.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_secret_may_come_late_and_as_an_editor_saved_it`.

**Cost.** Nothing that we could measure.
