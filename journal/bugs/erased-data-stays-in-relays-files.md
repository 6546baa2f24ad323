# Erased data stays in relays' files

**Open.** A model tester of 0.8.0 found it in two ways, on the real programs, and looked again after 100 days of the relays' date and a restart.

| What was erased | What was left | Runs |
|---|---|---|
| A purged board with an attachment of 2 MiB, beside 12 MiB of others | All 40 samples of its ciphertext, at every relay without a bucket | 3 of 3 |
| One account of nine | Its device's name, in the clear, at all five relays | 2 of 2 |

**Cause.** Erasing only deletes rows. `reclaim_heap` in `crates/storage/src/disk/table.rs` rewrites no file that is less than a third dead, and no heap under 8 MiB is searched. When the erased data was most of the file, the table lost it.
The write-ahead logs also keep it until they are written over. The same code erases deleted groups and versions, which the tester did not try.

**Fix and test.** There is neither yet. A fix must rewrite each file that holds erased data within a bounded time, and clear the logs.
