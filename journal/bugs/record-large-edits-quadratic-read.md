# Reading a board with large edits wrote the square of its size

**Found by** a model tester of 56be720, who recorded clients' requests under load.

**How it showed.** A board had 30 MB of edits, of 60 and 40 KB in turn, and no snapshot. A newcomer wrote 6 GB to its disk, and `board show` took its whole timeout.

**Cause.** While a large edit's blob is fetched, the rest of its stream waits. All waiting records were stored in one row, which each merged blob rewrote.

**Fix.** The tester suggested a row for each record. But opening a board drops the waiting records beyond its confirmed cursor anyway, since it reads those again, and nothing is confirmed while a blob is awaited.
So only those in the confirmed part are stored, and the store keeps its format.

**Test.** `a_newcomer_writes_little_more_than_it_reads_although_records_wait_behind_large_edits` in `crates/sim/tests/edits/written_twice.rs`.

**Cost.** While any record waits, the row is also rewritten after each round of witnesses that confirms more.
