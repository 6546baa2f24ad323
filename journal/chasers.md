# Chasers: a second segment for each lone write on a lossy line

## Problem

A keystroke is one TCP segment. If it is lost and nothing follows, the sender waits for a timer of 200 ms and a round trip. If a later segment arrives, it resends after about a round trip.
An edit crosses two last hops, so at 1% loss one keystroke in fifty waited for that timer.

## Options

| Option | Why, or why not |
|---|---|
| QUIC or WebTransport to devices | Not built. It is a second transport in three clients, and its probe timer still waits for over a round trip. |
| Chase every write | Not built. Writes to devices are a quarter of a node's CPU, and this would double them. |
| Chase for good once a connection has lost a packet | Not built. A Wi-Fi line that loses 0.1% would be chased from its first minutes on. |
| A message of the protocol that tells the device | Not built. Both cores and the simulator would learn of something that only TCP needs. |
| **Each loss pays for 200 chasers, and the chaser itself tells the device** | Chosen. The cost follows the rate of loss, and nothing has to expire. |

A chaser is an empty WebSocket message, since a browser can send no ping. The relay reads `TCP_INFO` at every eighth write. It counts retransmissions that were not needless,
and segments that arrived behind a gap. A device chases eight writes after each chaser that it gets.

## Result

Real relays and clients on real TCP, with 1% loss each way and a round trip of 50 ms on both the writer's and the reader's line. The kernel had no netem, so
[`lossy_line.py`](chasers/lossy_line.py) joins two network namespaces by TUN devices. The SDK ran its `typing` example, and Chromium [`typing.js`](chasers/typing.js).
Each row is one run of three minutes, at the same time as its pair, on a machine with five times more work than processors. Figures are ms until seen, of which the lines are 50.

| Client | Keystrokes | Chasers | p50 | p98 | p99 | p99.5 | p99.9 |
|---|---|---|---|---|---|---|---|
| SDK | 19,200 | No | 62 | 282 | 347 | 457 | 574 |
| | | Yes | 62 | 134 | 152 | 174 | 379 |
| Chromium | 4,800 | No | 66 | 266 | 346 | 405 | 610 |
| | | Yes | 67 | 141 | 159 | 179 | 384 |

The floor for a keystroke that is lost once is the median, a round trip and 10 ms, so about 122. [`trial.patch`](socket-threads/trial.patch) has the switch, `X_UNCHASED`.

## What it costs, and what is left

- A chased line has up to twice the writes, at 24 bytes and TCP's headers each. With `workday`'s mix of links that would be up to a quarter more writes, or about 15 µs an edit. That is computed, not measured.
- A connection's first loss is never chased, nor is a loss of both segments. They presumably make p99.9, since these connections had only 800 keystrokes each.
- A line that loses only lone segments towards the relay goes unnoticed, because they leave no gap there.
- **The lab shows neither the gain nor the cost.** It delays bytes in the load's process, so the relay's kernel sees no loss.
- The simulator has no TCP, and the cores never see a chaser. The tests are in the node's bank and the SDK's link.
