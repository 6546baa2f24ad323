# Forward first, batch afterwards

## Problem

On a calm day an edit waited for three timers before a viewer at another relay had it: the origin's rest of up to 5 ms, its batch every 10 ms, and the peer's rest.
Signing and flushing take about 0.5 ms. Saving waited for those, and then for a beat before each of its two syncs.

## What was built

- A busy node takes a turn each millisecond, and no longer rests for a whole beat.
- The origin forwards a record in the turn that takes it, to the peers that have viewers. Links between a relay's own nodes carry edits in the same turn too.
- The two syncs that save an edit start between beats.

It deleted the driver's tests for a backlog, and its gauge of load with `Node::set_loaded`. A node now halves its batches by its rate of records.

## Results

The calm phase of `peak-slice` without its returning teams, at `--time-scale 0.2`, on a quiet machine with 32 cores. 3bf8bcd3 and this change ran in turn, with seeds 108000011 to 108000013.
The three parts were timed only together.

| | Before | After |
|---|---|---|
| Seen, p50, ms | 7.2, 6.7, 6.9 | 3.4, 3.2, 3.3 |
| Seen, p99 | 23.0, 23.0, 20.4 | 12.4, 10.1, 11.0 |
| Saved, p50 | 21.3, 20.2, 19.2 | 14.3, 13.4, 13.9 |
| Saved, p99 | 44.0, 41.5, 34.1 | 43.5, 27.1, 35.3 |
| CPU, µs an edit | 311, 334, 293 | 360, 334, 345 |
| Turns an edit | 0.23, 0.30, 0.27 | 0.45, 0.47, 0.45 |
| Syncs an edit | 0.07 | 0.10 |
| Trunk bytes an edit | 2,117, 2,334, 2,005 | 2,366, 2,272, 2,281 |

**The targets of 8 ms seen and 22 ms saved were missed.** Saved shows no clear gain at p99, and that tail has not been traced.
With the third seed both commits broke `saved_is_delivered` for one device of a large team, which lacked an author's first edits. That was the lab's fault: a light guest skipped its snapshot.

The floor for seen is two turns and their work, or about 3 ms. A write to a device can also wait 4 ms after the last (`write_spacing_us`), which is the next thing to try.
The floor for saved is the batch's 10 ms, three turns and two syncs, or about 15.
In `workday` a drag's later frames wait up to [36 ms on the device](gestures.md), so no relay can bring its p99 to 30.

## How the batch leaves out what was forwarded

| Option | Verdict |
|---|---|
| Send the record again in the batch | Simplest, but about 300 bytes more for each forward. Not built. |
| Send its digest in the batch | A lost forward would hold up nothing else. It repeats the topic and head, about 110 bytes, and pledges need the record's header too. Not built. |
| The batch travels in instalments, and the receiver joins them | Built. The batch names a forward in one or two bytes. A lost forward holds up its batch, as the loss of any of the batch's packets did. |

A forward that does not continue its log needs no queue of its own, since it is tried again with its batch. It is stored before the origin's signature has come, as a pulled record is stored without one.
A receipt still needs the signature. A seal that calls its batch an outline is refused if it has forwards, since the end of a stored record would be read as a digest.

## What went wrong

- **Urgent syncs for every batch** slowed a crowd of new sessions in the rig, from under 400 ms to 440. Only batches with a board's records are urgent now.
  The first guess was that partial receipts had multiplied. Signing those only at beats did not cure it, and was kept because it saves signatures.
- **Parity only where an edit waits** was built ([patch](forwarding/parity-where-awaited.patch)): far batches, their receipts, pledges and cursors took a lane without parity.
  Two scripts with starved relays then failed, perhaps because a second lane doubles the frames. It was left out, and its gain was never measured. QUIC and parity together are about 460 bytes an edit, which bounds it.
- **Short names for topics and authors on trunks** were not built. Batches arrive in any order, so a name can be used only once its peer has acknowledged it. The estimate is 165 bytes an edit of `workday`.
