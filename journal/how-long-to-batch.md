# How long to batch

## The problem

Each beat costs a node a sync, a signature and a packet to each peer, whatever it carries. Each millisecond between beats
is added to "saved" up to three times: at the origin, before the peer's sync, and before its receipt leaves.

## Options

`steady --scale 0.5`, one run each, on a host too noisy for p99 (55 to 57 ms in all three).

| `batch_spacing_us` | Relay CPU an edit | Saved excess, p50 | Seen excess, p50 |
|---|---|---|---|
| 0 (every turn) | 349 µs | 13 ms | 8 ms |
| 4,000 | 259 µs | 18 ms | 7 ms |
| 8,000 | 230 µs | 27 ms | 8 ms |

We kept 4 ms. It takes three quarters of the saving, and at full size gives a saved p99 of 28 ms against a target of 40.
At 8 ms the median alone is 27. The losers are settings of the same code, so there is no patch.

A quiet node beats at once, so light load pays no delay, but it pays the fixed cost: 1.3 cores for five nodes at 2,100
edits a second, or 624 µs an edit. `write_spacing_us` (8 ms) was chosen by argument and not varied.

## One beat became three

On real machines an owner with 12,000 edits a second spent 33 µs on each, mostly on what a beat costs whatever it carries:
signatures 12%, syncs 12%, and waking for packets. But only the nearest peer's receipt is waited for, and an edit passes
through one batch and two syncs. So batches now leave every 8 ms, syncs that a device waits for every 4 ms, and the
others within 24 ms. A batch names the peers that should hurry, and their receipts leave as soon as the sync ends.

`steady --scale 0.5`, single runs on a busy host:

| | Relay CPU an edit | Seen excess, p50 / p99 | Saved excess, p50 / p99 |
|---|---|---|---|
| One beat of 4 ms | 317 µs | 7 / 17 ms | 20 / 32 ms |
| Three, `batch_spacing_us` 8,000 | 288 µs | 8 / 22 ms | 21 / 35 ms |
| A later commit, 8,000 | 279 µs | 8 / 20 ms | 21 / 45 ms |
| The same, 4,000 | 338 µs | 8 / 20 ms | 18 / 40 ms |

The first two rows also differ by some work on gateways. If the nearest peer dies, the next one's receipt is up to 32 ms late
until the silence is noticed.

## Back to 4 ms

At 8 ms, `steady` had got slower (seen 16 to 20 ms, saved 27 to 39) for 4% less CPU. The wait is the first target, so I compared both on a
sixteenth of the peak, on separate machines, changing `write_spacing_us` along with it:

| Both spacings | Seen p99 | Saved p99 | Relay cores |
|---|---|---|---|
| 8,000 | 47 ms | 56 ms | 6.4 |
| 4,000 | 35 ms | 48 ms | 6.9 |

These are single runs on noisy hosts. The CPU target is out of reach either way, and the latency target is not, so the default is 4,000 again. The three beats stay. An origin
that takes over 10,000 records a second stretches its batches up to four times, which keeps the saving where it is large.

**What it cost.** On one quiet machine, six runs of `steady` each against 0.2.0 gave seen 16 ms against 21, saved 38 against 37, and 204 µs an edit against 179. So "saved" gained
nothing there and its tail varies more (30 to 77), which I had not expected. The releases differ in much else, including the wait for what an edit builds on, and twice as many syncs on one shared disk may be the cause.
