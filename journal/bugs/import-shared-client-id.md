# An import that shared a client id with the board changed another key

**Found by** a model tester of the fix for rival updates.

**How it showed.** Two documents had one fixed client id. The import of the second exited with 0, added nothing, and gave a key of the first its value.

**Cause.** An import is cut down to what the board lacks before it becomes an edit. That removed the colliding ids, which are what the check for rivals looks at.

**Fix.** The whole file is checked first. That costs one more pass over the board if the file repeats any of its ids.

**What cannot be refused.** A provider's device that has not read the board does not know its ids. Such a document's updates become rivals, of which every member keeps the same one.

**Test.** `an_import_that_shares_a_client_id_with_the_board_is_refused`, in `crates/sim/tests/edits/history.rs`.
