# The manual's figures of 0.6

The manual gave these until 0.8. They are of commit bc05391f in turn with 546984e0, which is release 0.5.0, on one quiet machine with 32 cores. [The figures of 0.6](figures-of-0.6.md) has the method.

## Faults in a working day

The case `day` is `workday-faults --nodes 1`, cut short after its first fault, in which one relay goes silent for 10 s.

| | 0.6 | 0.5.0 | Target |
|---|---|---|---|
| Seen in the first 4 s | 350, 227, 274 | 3,703, 3,670, 3,588 | |
| Seen in the 10 s | 268, 164, 196 | 1,786, 1,933, 2,572 | 400 |
| Stall on wired links, s | 2.2, 0.79, 0.80 | 4.0, 8.1, 9.5 | 0.8 |
| Stall on all links, s | 2.4, 2.4, 4.0 | 6.1, 9.9, 10.4 | |
| Seen in the 10 s after the relay returns | 163, 246, 159 | 146, 137, 145 | |

The whole of `workday-faults` has four nodes a relay, and seven faults of 10 s. It ran once, used 25 of the 32 cores, and was not in turn with [0.5.0](figures-of-0.5.md#workday-faults).
When calm, seen was 53, or 47 on wired links, and an edit took **846 µs of CPU against a target of 300**.

| Fault | Seen | Seen on wired links | Stall, s | Stall on wired links, s | Its target |
|---|---|---|---|---|---|
| A silent relay | 172 | 148 | 1.8 | 0.72 | 0.8 |
| A killed relay | 418 | 262 | 1.9 | 1.4 | 0.8 |
| One paused node | 159 | 142 | 0.8 | 0.47 | 0.8 |
| A slow disk | 114 | 49 | 2.1 | 2.1 | 0.8 |
| A route that is cut one way | 1,475 | 3,539 | 7.1 | 7.0 | 0.8 |
| A relay that no other hears | 365 | 569 | 3.5 | 3.5 | 0.8 |
| Two silent relays | 1,483 | 159 | 2.7 | 2.6 | 1.5 |

The [audit](../audit/README.md#the-latest-result) gives the waits under other faults.

## One node's share of the peak

`peak-slice --time-scale 0.4` gives five nodes a thirty-second of the peak, with lone edits on wired links. One relay is then killed in the case `kill`, or goes silent in `pause`. It returns to a storm of readers.

| | 0.6 | 0.5.0 | Target |
|---|---|---|---|
| Calm: seen, in six runs | 7.6 to 8.5, and 13† | 20 to 21, and 38† | About 8 |
| Calm: saved | 23 to 26, and 39† | 33 to 38, and 89† | About 23 |
| Calm: relay CPU, µs an edit | 339 to 355, and 383† | 285 to 293, and 357† | |
| The whole wait at p99 for changes begun before the fault, s | 1.0 to 2.0 | 1.0 to 2.2 | |
| Killed: seen in the first 4 s | 252, 129, 193† | 399, 373, 651† | 150 |
| Killed: stall, s | 0.76, 0.75, 0.79† | 0.95, 0.96, 1.2† | 0.8 |
| Silent: seen in the first 4 s | 272, 261, 313 | 1,090, 836, 934† | 350 |
| Silent: stall, s | 4.9, 1.7, 0.83 | 3.3, 1.4, 1.8† | 0.8 |
| Seen in the 10 s after the relay returns | 131 to 208 | 107 to 109, and 141† | |
| The storm's slowest board, s | 1.4 to 2.5, and 4.0† | 1.5 to 2.8, and 4.3† | |

† The machine's host was busy during that run.

About 85 ms of the wait while a relay is down is [geometry](one-relay-down.md).

## Other workloads

These are from earlier commits of this release, and the [journal](figures-of-0.6.md#the-other-workloads) has the details. None had a violation. Each name is a case of `play.py`, and `steady` also needs `--nats PROGRAM`.

| | Commit | 0.6 | 0.5.0 | Target |
|---|---|---|---|---|
| `burst`: the slowest of 300 changes at once in a group of 2,000, s | d7eab128 | 5.1, 5.3 | 3.1, 2.7 | 2 |
| The same when their committer goes silent, s | d7eab128 | 11.5, 10.9 | 11.3, 11.3 | 3 |
| `storm`: what 50,000 returning devices add to seen | d7eab128 | 95 | 81 | 10 |
| Until their last board is complete, s | d7eab128 | 46 | 44 | 30 |
| `all-hands`: seen, with 500 editors and 2,000 viewers on one board | d7eab128 | 206 and 194, both void | 194, and 217 in a void run | 50 |
| `saturate`: thousands of edits a second, on four cores a node | 8f113b09 | 60, 70 | 118, 56 | Twice 0.5.0 |
| `steady`: NATS JetStream's CPU over ours | 8f113b09 | 2.0, 2.0, 2.1 | | 5 |
| `companies`: what hires and dismissals add to other teams' seen | c82da240 | 0.3 | | 10 |
| The same while a relay is killed or wiped | c82da240 | Up to 54 | | 10 |
| `scripts/drill`: the longest stall while a relay grows, loses a node and shrinks, s | 8f113b09 | 1.25 | | 1 |

A run is void when the lab itself falls behind.

## Not measured

These have no figure from a quiet machine for this release. The links lead to earlier ones.

| What | Target |
|---|---|
| `scripts/refill`: an empty node copies attachments | 150 MB/s |
| `cold` and `full/large-store`: [a store larger than memory](fetching-cold-data.md#figures) | Cold reads add 5 ms to seen. |
| What one move of shards adds to seen | 20 ms |
| [The end of an overload of every relay's network](send-once.md) | 5 s more than its bytes need |
| `web/scripts/bench`: [the npm package](../docs/web.md), and spaces through it | |
| [Narrow lines, long histories, revoking and a keystroke's CPU](figures-of-0.6.md#figures-of-earlier-commits) | |
