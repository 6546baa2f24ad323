# What libFuzzer found that blind mutation had not

Each of the eleven targets ran for 90 s, on stable Rust with no sanitizer. Ten found nothing, in 49,000 runs
(`epoch-welcome`) to 8 million (`record`). `board-update` did not crash either, but made only 9,228 runs and grew to 1 GB.
Each mend then let it reach the next fault. All are in `yrs` 0.28.2, and need a writer who crafts an update.

| Input | What happened | Now |
|---|---|---|
| 10 bytes that name 500 million writers | `try_reserve` succeeds and fills a hash table's control bytes: 1 GB and 1.6 s | Counts are checked against the bytes there are. |
| An array nested 30,000 deep, found by reading the code beside that | The stack overflows, which ends the process | Refused above 512. |
| A length that wraps the clock | The update is taken, and encoding the board later panics | The board gets no snapshot, and the device goes on. |
| Overlapping blocks | A panic, and a second one in the transaction's `Drop`, which aborts | The transaction is dropped after the first is caught. |
| `never-ends.bin`, after 755,000 runs | `integrate_item` loops for ever | Refused since; see [checking Yjs updates](../checking-yjs-updates.md). |

`catch_unwind` was taken to make the library safe against any input, and covers none of these. We thought that the last needed
either a mend in `yrs` or most of a second Yjs implementation. It took a reader of 200 lines.
