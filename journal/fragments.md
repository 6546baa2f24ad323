# Large edits as fragments

**The problem.** An edit of over 48 KiB was a pointer in the board's log and a blob in another topic. Relays copy the two apart, so receipts, witnesses and fences of the board said nothing of the content.
Saving, syncing, building on an edit, handing in, the quota and the case of one relay each needed a second implementation. Four known issues came from gaps between the two.

**The decision.** A large edit is consecutive records of its author's stream. The [protocol](../docs/protocol.md#large-edits) has the rules.

## Where the fragments wait

Only the last option was built.

| Option | Why not |
|---|---|
| Cut the Yjs update into smaller valid ones. | One value can be of any size, and readers would see half a paste. |
| Let the records wait, unmerged, until all are there. | The waiting records are one row, which would be written again for each fragment. Every rule about removed writers would have to judge a run of records as one. |
| Append each fragment to a buffer of its stream. | A writer that signs two edits under the same numbers would leave each member with another mixture. Two running clones of a machine can do that by accident. |
| **Count each record like any other, and add its data to a set that the Merkle root names.** | It costs up to 500 bytes in each 48 KiB, and 33 bytes for good for each large edit, by which repeats are known. A spent blob's id cost the same. |

The set is stored in the board's journal, in the same rows as the streams, so no crash can part them.

## What was harder than expected

- **When to drop half an edit.** The first thought was: when its author is removed. But the end of a saved edit can lie at two relays that no majority has copied yet, and a snapshot would then destroy the start.
  So all five fences must have been read. Snapshots prune fences, so each unfinished edit remembers whose it has seen.
- **An author that is made a viewer and a writer again while it is offline** would send the second half of what members have dropped, and call it saved. It now sends its backlog anew, as it does at a quota.
- **Dropping an edit once its stream has passed its end** would need no new payload, but rivals would again depend on the order of reading. So the author says that it abandons it. One that does both on purpose [could split members](bugs/finished-and-abandoned.md).
- **A false loss.** The check for edits that relays have lost took an edit's id for its first unsettled number. It then published the whole board, which was a large edit again.
- **A download lost its progress.** A board's cursor is stored only as far as witnesses have confirmed it, so a restart at nine tenths of 50 MiB would have fetched it all again. The unconfirmed records are stored anyway, and the cursor now reads them from there. A notice or a fence among them stops that.
- **Pages of a board were a quarter of a blob's.** 17 MiB took 7 s at a round trip of 100 ms. A reader that meets large records now asks for the larger pages.
- **A viewer's allowance** of 2 MiB stopped it from handing in a larger edit. Blobs had been exempt. A full fragment now counts as a small record once.

## What a paste costs other authors' readers

In the simulator, a reader has 64 kbit/s. One writer pastes, without compression, and 2 s later another types a key that builds on nothing.

| Paste | Keystroke seen, with blobs | With fragments, same relay | Other relay | Paste seen, with blobs | With fragments |
|---|---|---|---|---|---|
| 100 kB | 0.49 s | 12.7 s | 12.8 s | 13.2 s | 12.7 s |
| 1 MB | 0.57 s | 137 s | 137 s | 141 s | 137 s |
| 5 MB | 0.89 s | 836 s | 0.36 s | 712 s | 836 s |

This is a real loss, and a known issue. A log is a hash chain, so it cannot be read out of order. Other logs could overtake, and do so in the last row, but a board's live records share one queue.
Other boards and the reader's own edits are not held up, and [compression](compression.md) shortens the wait.
Pacing the author would not help, since no pace suits both such a reader and an import. A cure needs live records to be queued by log, and a second log for large records at each origin.

## What it deleted

`scarce_blobs.rs`, `signed_chunks.rs` and `pointers.rs`; early records and their second sending; the order of blobs at a quota; and relays' taking of chunks from viewers.
An outbox of an earlier release keeps one rule, that a pointer waits for its blob. The reading of pointers stays, and its scripts make them through a hook that only tests have.
A device no longer uploads such a blob again for another author.
