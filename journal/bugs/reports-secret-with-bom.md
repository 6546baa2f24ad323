# A right secret was called invalid after an editor had saved it

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** A recovery key, link code or invite link with a byte-order mark, a blank first line or a wrapped line was refused as mistyped.

**Cause.** Only the first line was read, and `trim` leaves the mark.

**Fix.** All three parsers drop white space and the mark, so the package and the SDK do too. The command reads lines until the secret is whole.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_secret_may_come_late_and_as_an_editor_saved_it`.

**Cost.** Nothing that we could measure.
