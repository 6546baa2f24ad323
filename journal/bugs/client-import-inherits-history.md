# A plain import took over the history of the board that it was exported from

**Found by** a model tester of 6dba9c2, who was given the clients.

**How it showed.** `board export --yjs` and a plain `board import` gave a copy that held all deleted content, and kept history for good.

**Cause.** An export ends in the mark that says so, and the import merged the mark with the rest.

**Fix.** An import cuts the mark off. Only `--keep-history` and the target board decide.

**Test.** `a_plain_import_takes_over_neither_history_nor_the_keeping_of_it` in `crates/sim/tests/edits/history.rs`. It costs one more reading of the file.
