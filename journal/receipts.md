# What a receipt signs

## The problem

A device must not take its own relay's word that an edit is saved, so it needs signatures from two relays. At
400,000 edits a second, five signatures an edit (about 12 µs each) would take 24 cores, half the whole budget.

## Options

Counted, not built, except the last.

| Design | Signatures | Trunk bytes back to the origin | What the author needs |
|---|---|---|---|
| One per record | 5 an edit | 70 an edit | nothing else |
| One Merkle root per sync, over the heads of the logs that it advanced | 1 a sync | every leaf and path, about 400 per busy group | the log's chain from its record to the leaf, so it must read the board to write it |
| One per origin batch, over the records' digests, recomputed by each relay | 5 a batch | about 110 a batch | its record's digest |

We first planned on the second, and chose the third: all five relays sign the same root, so the author gets one
path and two signatures, and a device can write to a board without following it.

## The catch

A batch is all or nothing, and one group's entry may be waiting for a lost packet. That would hold up every other
group in the batch. So a receipt lists the leaves that it leaves out, and a better one follows when they arrive.

A batch has to reach each peer whole. When operators cut their shard maps differently, the origin keeps one open
batch for each distinct set of four peers.

## Dependencies moved from the record to the trunk

We first meant each record to name the unsaved edits that it builds on. On a board with 200 editors that is
up to 200 names an edit. The origin already knows an upper bound, its own heads, so it sends those (`builds_on`),
and a peer signs only when it holds as much. Viewers get the record at once either way.

## Found by a test

A batch was resent once, half a second after the first try. When a link had just been cut, the resend went into the
cut too, before the silence was noticed, and the edit stayed unsaved until the device sent it again. Now a batch
goes out again whenever a silent peer returns.
