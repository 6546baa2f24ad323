# Cursors

## Where the writes went

An edit in `workday` cost 15 socket writes for 5.3 deliveries. `cursors/count-writes.patch` counts the writes by what caused them.
These are from one run at 67a79d6, at a quarter of the size, on a machine so busy that the run was void. A write with several kinds counts for the first of edits, proofs and presence.

| For each edit | Writes | Messages | Bytes |
|---|---|---|---|
| Presence | 8.2 | 14.1 | 3,650 |
| Others' records | 4.6 | 4.8 | 1,440 |
| Proofs of saving | 0.9 | 0.9 | 300 |
| Pongs | 0.35 | 0.36 | 6 |
| Third receipts | 0.03 | 0.9 | 100 |
| The author's own records | 0 | 1.0 | 300 |
| Witnesses, epochs, pages and the rest | 0.15 | 0.4 | 230 |

A device sent a state every 50 ms. Its relay held it for up to 30 ms more and sent it to all four others, which wrote it to their viewers as it came.

## A tick with a deadline

A tick costs one write for each viewer, so it should come as late as a cursor's age allows. A state now says how long it waited on the device, and goes straight on to
the relays that have viewers. Each of those sends all that it holds when the oldest move is due, or earlier with an edit.

![Tick against writes and age](cursors/tick.png)

One run each of `workday`, with 18 s measured. Ages are above the links, on wired ones.

| Where | Tick; device's spacing, ms | Writes | Reads | Bytes | µs an edit | Age p50, p99 |
|---|---|---|---|---|---|---|
| 15 machines | 50; 30 | 7.92 | 2.31 | 4,638 | 347 | 50, 109 |
| The same | 100; 30 | 6.38 | 2.31 | 3,532 | 316 | 71, 157 |
| 15 quieter machines | 100; 30 | 6.44 | 2.33 | 3,488 | 284 | 68, 126 |
| A quarter of the size, on one busy machine | 50; 30 | 8.44 | 2.38 | 5,566 | | 53, void |
| The same | 100; 30 | 6.73 | 2.44 | 4,021 | | 68, void |
| The same | 150; 30 | 6.25 | 2.56 | 3,769 | | 83, 169 |
| The same | 200; 30 | 5.64 | 2.42 | 3,036 | | 100, 215 |
| The same | 100; 100 | 8.99 | 1.81 | 4,087 | | 77, 145 |

- **The target of 120 ms was missed at a tick of 100,** by the queueing that edits also see. The tick is now 90 ms. That has not been measured under load.
- **A device sends about three states a tick, on purpose.** One a tick (the last row) saves 0.6 reads and costs 2.3 writes. Each state then arrives already due, and cannot wait for the others.
- Locking devices to the tick's phase would save those reads. It was not built: a margin for jitter would shorten every tick, and a write costs several reads.
- By itself the tick took writes from 13.7 to 8.0 an edit, trunk bytes from 4,170 to 2,930, and CPU from 334 to 291 µs. [A lean delivery](a-lean-delivery.md) has those runs.
- In a drag the state follows its edit in one frame. At first it was held for the next edit, and raced the tick. It now leaves with the edit before it.

## A crowd

`workloads/crowded-cursors.toml` has 2,000 viewers and 38 moving cursors. One run each, on one busy machine, with a tick of 100 ms:

| | Relay cores | Writes a second | MB/s | Age p99 |
|---|---|---|---|---|
| Before the tick (void) | 2.96 | 180,000 | 223 | 449 |
| With it | 1.22 | 48,000 | 234 | 118 |
| And large ticks never leave early | 1.24 | 52,000 | 271 | 120 |

The last change gained nothing that this run shows, and in that run under 0.1% of moves were never shown, since a last state can be dropped.
Ten ticks a second would be 170 MB/s, and the rest is unexplained. Such a board is bounded for each viewer, but at over a core it is not cheap.

## Large selections

150 selected shapes were past the limit of 4 KiB, and viewers kept the last state that fitted. The limit is now that of a record, and a large state is sent once and then patched.
In the end-to-end test a move with 44 KB selected takes under 300 bytes.

| Option | Why not |
|---|---|
| A second call for the selection | Yjs awareness has one state, and editors' bindings would not use the call. |
| Trimming a common start and end | Awareness has its clock at the front and the pointer anywhere. |
| Relays keep each base for newcomers | It is state for idle boards, and a dropped base would still need asking for. |
| Repeating the base on a timer | It would be paid for all the time, though it is needed rarely. |
