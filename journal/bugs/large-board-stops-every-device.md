# A board of over a billion bytes stopped every native member's client

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** After imports of 450 and 560 MB, each opening of the board failed with "string or blob too big", for every member.

**Cause.** The folded board is one row, and SQLite takes a billion bytes in a row. So are a large edit in the outbox, a refused edit and a board's former copy.

**Fix.** The SQLite store cuts any value into pieces of 256 MiB, in the same transaction. That covers every table at once, where not folding would have covered one. A store that was stuck opens, since nothing in it was damaged.

**Test.** `values_that_are_too_long_for_a_row_are_kept_replaced_and_deleted_whole`, in `crates/sdk/src/storage/sqlite.rs`, with smaller pieces.

**Cost.** A second table, which is made only when it is needed. A board is still whole in memory, so one that a browser's 4 GiB cannot hold still stops that device.
