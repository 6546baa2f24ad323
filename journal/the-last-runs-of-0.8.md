# The last runs of 0.8

**The whole peak ran valid and without a violation. Its slowest 1% took 256 ms on 100 cores, and 1.5 to 5.7 s while a relay failed and returned.** The targets are 100 ms, 400 ms and 75 cores.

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

## The whole

A profile-guided build of 30293ce5, with the one line of 1d858f50, played `full/workday.toml` once with 60 calm seconds and seed 93, as the earlier runs did. It had 160 four-core machines for nodes and 237 for 1,032,000 devices, and cost 423 core-hours.
[The whole table](the-last-runs-of-0.8/whole.md) and its report are beside this entry. The lab's limit for a team's joins had [become looser](changed-tests-of-0.8.md), but set-up took only 158 s, against 316.

**These were better machines than the last run's, so the gain is not all ours.** A bare round trip at half the load took 73 ms at p99, against 140. Hosts took about as much from the median node, and 0.7 cores from every tenth, against 1.1.
On the same machines, an eighth showed only 5% fewer cores and no shorter tail. The changes to moves, herds, receipts, trees and consensus were measured at this size only together.

Waits are in ms above the links, as the median and the slowest 1%.

| Phase | Limit | A bare round trip | Seen | Seen in [the last run](the-whole-peak-on-0.8.md#the-whole) | Catch-up at p99 | Cores | Devices away | Dials a second |
|---|---|---|---|---|---|---|---|---|
| Half the load | 5 to 40 | 3, 73 | 14, 148 | 26, 319 | 1,270 | 78 | 130 | 14,100 |
| The peak | 5 to 40 | 4, 88 | 23, 256 | 51, 1,278 | 1,360 | 100 | 5,100 | 13,100 |
| A burst of changes | 5 to 40 | 5, 75 | 26, 369 | 54, 1,630 | 2,441 | 105 | 10,200 | 13,400 |
| A relay is killed | 150 | 7, 253 | 48, 1,475 | 153, 8,028 | 11,862 | 104 | 219,500 | 24,300 |
| It stays down | 85 | 6, 354 | 42, 3,670 | 126, 11,928 | 42,992 | 97 | 248,200 | 20,200 |
| It restarts | 85 | 7, 567 | 59, 5,734 | 190, 11,469 | 15,991 | 150 | 249,000 | 19,500 |
| A storm | 85 | 8, 231 | 46, 2,408 | 268, 12,911 | 11,993 | 132 | 55,900 | 34,100 |
| After the storm | 5 to 40 | 6, 104 | 35, 444 | 299, 8,061 | 2,277 | 122 | 27,200 | 21,700 |
| Another goes silent | 245 | 7, 556 | 54, 2,966 | 590, 23,593 | 6,685 | 105 | 214,500 | 21,300 |
| It resumes | 85 | 9, 231 | 62, 1,581 | 901, 14,156 | 2,736 | 142 | 124,400 | 33,600 |

**The relays now become calm again.** After the storm, 3% of devices were away, against 27%.

The limit for cores at the peak is 39, from the counted socket calls, packets and signatures. Of the 100, 63 computed, 34 sent and received, and 4 served the disk.
The median main thread computed for 31% of the time, sent for 11% and waited for a processor for 10%. It was outside a turn, waiting for work, for half of the time.

| Seconds | Half of the machines | 90% | The last | Why the last was last |
|---|---|---|---|---|
| Set-up | 148 | 151 | 158 | |
| The peak's last edits arrive | 0.6 | 0.7 | 7.9 | A viewer's node, whose host took two cores |
| Those of the relay's absence arrive | 38 | 51 | 61 | An author's node in cell 22 |
| The killed relay's nodes catch up | 6.3 | 9.2 | 32 | That node was in cell 22 too. |

### What stands in the way

1. **At the peak, the machines.** A bare round trip already takes 88 ms at p99, and an edit takes three times that. The slowest 1% are spread over many nodes, and 70% of them waited at the author's. The lab cannot tell that from the tunnel before it. Nobody has played this on dedicated machines.
2. **In faults, a few cells.** With a relay down, cells 22, 21, 16 and 24 had most of the slowest edits. One of cell 22's nodes lost 2.5 cores to its host, and two more were then late too. We infer that such a cell has too little time left for its devices, and nothing gives it more within a minute.
   Moving its shards to the same relay's idle nodes would, but `operator relieve` was not running, and a move takes longer than these phases.
3. **The refuge takes a whole relay's devices.** As one relay went silent, three nodes of its nearest neighbour had 40% of the slowest edits.
4. **Cores.** Nodes use 62 with a fifth of the edits, and each further edit costs 122 µs, within twice its limit of 73. So 75 cores need less work for each connection and turn, and not a faster edit.
   Two thirds of the calm dials follow from changes of board, since a session and its standby both move to the new board's cell.
