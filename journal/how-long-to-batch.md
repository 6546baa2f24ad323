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
