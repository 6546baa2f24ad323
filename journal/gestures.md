# Merging a gesture

A drag makes an edit in every frame, and half of a working day's edits are such frames. Each cost a signature, a record at five relays and a write to every viewer.

## Options

| Option | Against it |
|---|---|
| Send at most one record in each 36 ms | It has the same worst wait, but only about two frames to a record, since the clock starts at the send. Argued, not built. |
| Hold edits until the last is saved, as Nagle's rule does | The wait is a round trip between regions. Argued, not built. |
| An edit that follows an unsaved record within a span waits that span | Built. It needs no new state: the queue already knew when it last sent, and could already pause and merge. |

A caller that awaits each edit is never held up, since its last record has its receipts. Keystrokes are further apart than the span.

## How long

`workday` with seed 21 at 1d3264e, once for each span, in turn on the same fifteen machines. `gesture_span_ms` sets it. Waits are the excess at p99 on wired links.

| Span, ms | Records an edit | Writes an edit | Relay CPU, µs an edit | Seen, first edit | Seen, the rest | Saved, the rest |
|---|---|---|---|---|---|---|
| 0 | 1.00 | 8.3 | 330 | 40 | 42 | 70 |
| 36 | 0.69 | 6.7 | 295 | 48 | 153 | 83 |
| 70 | 0.63 | 6.5 | 293 | 31 | 97 | 113 |

The tails are noisy: with 36 ms, two other seeds gave 89 and 63 for the rest of a drag. Merging saves 11% of the CPU, and nearly all of that comes by 36 ms,
because keystrokes and first frames cannot be merged. So 36 stays. It misses the 60 ms for the rest of a drag, which no merging met in its one run.
The target of 25 ms to save cannot hold for an edit that waits 36.

## What it broke

22 of the simulator's scripts wrote an edit every 30 ms and counted on a record for each. Scripts now run with no span, and seeds with the default.
