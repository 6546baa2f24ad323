# A second import with `--keep-history` exited with 0 and kept nothing

**Found by** a model tester of 6dba9c2, who was given the clients.

**How it showed.** A document was imported, and then again with the flag that had been forgotten. Its old versions stayed unreadable.

**Cause.** The mark that begins a history lists all that the board has deleted as forgotten, which included the file's deletions from the first import.

**Fix.** The mark leaves out the deleted ids whose content the file has. If the board keeps history already, a second mark does so, since marks are intersected. Nothing else comes back:
content that is alive in the file and was deleted on the board stays forgotten.

**Test.** `a_second_import_brings_the_history_that_the_first_dropped` in `crates/sim/tests/edits/history.rs`. Documents that are open show the old content once they are opened again.
