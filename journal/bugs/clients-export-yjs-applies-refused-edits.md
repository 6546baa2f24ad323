# `board export --yjs` silently applied refused edits

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** Long after a refusal, the file lacked values that every member saw, since a refused edit had replaced or deleted them.

**Cause.** There was one export, and it always merged the refused edits.

**Fix.** Once synced, `--yjs` writes the board as it is, and `--with-refused` adds them. The SDK has `export_without_refused`. The package's `export()` is documented to have them, and now says `refused` for as long as it does.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `a_postponed_edit_is_exported_while_it_waits_and_after_it_is_refused`.

**Cost.** Nothing that we could measure.
