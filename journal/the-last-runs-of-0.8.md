# The last runs of 0.8

## The questions

[The last whole run](the-whole-peak-on-0.8.md) showed devices that never settled after a relay's death, and a calm tail that a few slow nodes set. Both need machines whose hosts stall them, with every node near its limit. One machine has too few cores for that beside its devices.

1. Do the changes to moves and to late nodes end that? Machines differ so much that only the same ones can compare two builds, so an eighth plays both in turn.
2. At what load does the tail break, and does it recover? An eighth has the same load on each node as the whole, so it plays [a rising load](the-last-runs-of-0.8/limit.toml).
3. What are the figures at full size? Only the whole has 32 cells and the teams of 2,000, and it is played once, last.

## An eighth could not tell the builds apart

Two profile-guided builds played [an eighth](an-eighth-of-the-peak-on-0.8/eighth.toml) with seed 91, once each, on the same 20 four-core machines for nodes and 36 for devices. The [new one](the-last-runs-of-0.8/eighth-new.md) went first.
It was b765b595 with the first versions of the changes to moves, shedding, receipts and memory. The [old one](the-last-runs-of-0.8/eighth-old.md) was 95ad9a26, whose code is that of the last whole run.
Neither had a violation, and both were void, since 1% of edits were made 152 and 69 ms late. These were poor machines: at the peak, hosts took nearly two cores from every tenth.

| At p99, ms | Seen, old | A bare round trip meanwhile | Seen, new | A bare round trip meanwhile | Dials, new over old |
|---|---|---|---|---|---|
| Peak | 844 | 461 | 885 | 326 | 0.62 |
| Burst | 3,621 | 287 | 4,915 | 339 | 0.73 |
| A relay killed | 979 | 291 | 803 | 216 | 0.74 |
| It stays down | 2,458 | 1,304 | 623 | 187 | 0.66 |
| Storm | 758 | 267 | 1,196 | 327 | 0.76 |
| After the storm | 582 | 300 | 1,294 | 223 | 0.70 |
| A relay silent | 1,950 | 492 | 4,588 | 1,210 | 0.82 |
| Two nodes at 40% | 4,489 | 2,503 | 2,228 | 499 | 0.42 |

We first read the new build's table alone, and concluded that the loop was gone. **That was wrong: the old build did not loop here either.** With four cells, none happened to be slow at several relays at once.
The new build is better in three phases and worse in five, and the hosts' noise is as large as those differences. What the pair does show is a fifth to a half fewer dials, and 14 cores for 15.

## The limit

The new build then played the rising load on the same machines, with seed 92. The run was valid and had no violation. [Its table](the-last-runs-of-0.8/limit.md) is beside this entry.

| Load, times the peak's | Edits saved a second | Seen: median, p99 | A bare round trip at p99 | Cores | The median main thread in a turn |
|---|---|---|---|---|---|
| 0.5 | 23,700 | 33, 227 | 115 | 12 | 49% |
| 1 | 48,700 | 39, 416 | 133 | 14 | 59% |
| 1.25 | 61,000 | 51, 1,548 | 232 | 16 | 67% |
| 1.5 | 74,200 | 73, 864 | 338 | 19 | 78% |
| 2 | 97,600 | 104, 3,637 | 1,469 | 20 | 81% |
| 3 | 136,300 | 365, 17,170 | 2,791 | 23 | 94% |
| 1, for 10 s | 93,600 | 210, 8,585 | 1,309 | 21 | 87% |
| 1, the next 10 s | 53,800 | 59, 831 | 178 | 18 | 70% |
| 1, the next 20 s | 51,100 | 53, 2,359 | 424 | 17 | 68% |
| 1, the last 20 s | 51,100 | 50, 1,901 | 814 | 17 | 65% |

**Nodes keep up with twice the peak's rate, and save 2.8 times it at most.** The tail passes a second from 1.25 times on, and breaks at twice. The backlog of the threefold load was gone within 20 s.
The recovery was not complete. A tenth of the devices were still away a minute later, and one node that stayed late had 93% of the slowest edits.
At three times the load an edit cost 169 µs, against 288 at the peak, since [most of a node's work does not follow its edits](what-does-not-follow-edits.md).

These three runs cost 114 core-hours.
