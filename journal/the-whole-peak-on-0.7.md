# Where the time goes: the whole peak on 0.7

**Release 0.7.0 keeps up with the peak's rate and misses its waits by a factor of a hundred.** At 382,000 edits a second it used 147 cores, where the hardware needs 41 to 54.
The slowest 1% of edits took 12 s to be seen, where 5 to 40 ms is possible. Two of the 32 cells later collapsed. A cell is the five nodes, one at each relay, that own the same shards.

## The run

Commit 1bf4b821 played `workloads/full/workday.toml` once, with seed 82, and with its calm phase cut from 300 s to 60. There were 160 machines for nodes, with four virtual cores each, and 206 for 1,026,000 devices.
The links had the regions' round trips, 0.1% loss and packets of 9,000 bytes. They ran through tunnels on the machines' own cores, processors differed by up to a factor of two, and hosts took up to 2.5 cores from a machine.
Each machine was sampled every 5 s and profiled. The tables are [beside this entry](the-whole-peak-on-0.7/whole.txt), as are those of [an eighth](the-whole-peak-on-0.7/eighth.txt) with the same load on each node, and seed 81.

The eighth was valid and had no violation. **The whole was void:** 6,470 of 135,186 teams were set up late, and 1% of edits were made over 94 ms late. The tail is real all the same, since the 59 workers that kept up saw a p99 of 7.7 s.
By our mistake a worker that was alone on its machine ran on one thread. So the five teams of 2,000 never joined, and the waits of the teams of 300 and of the storm's readers are partly the lab's.

## The waits, beside the limit

All are ms above what the links allow, as median and slowest 1%. "Never" means that over 1% were still missing a minute after the last phase.

| Phase | Limit | Seen, in an eighth | Seen | Saved | A board's catch-up | Cores |
|---|---|---|---|---|---|---|
| Half load | 5 to 40 | 14, 111 | 26, 375 | 48, 442 | 408, 16,300 | 137 |
| Peak | 5 to 40 | 17, 109 | 46, 12,100 | 73, 1,830 | 473, 24,800 | 147 |
| Burst of changes | 5 to 40 | 25, 1,670 | 55, 10,200 | 87, 3,130 | 541, 45,400 | 150 |
| A relay killed | 150 | 38, 500 | 107, 30,000 | 169, 11,300 | 1,560, 52,400 | 137 |
| That relay down | 85 | 26, 338 | 99, 30,900 | 158, 18,200 | 741, 51,600 | 134 |
| Its return, in a storm | 85 | 29, 483 | 193, 68,200 | 276, 62,400 | 1,510, never | 173 |
| Another relay silent | 245 | 39, 1,490 | 299, never | 399, never | 2,540, never | 149 |

**How the limits were counted.** One edit needs 6.5 TCP writes, 2.1 reads, 8.6 TLS records, 0.7 UDP packets, 0.16 signatures, 0.12 checks, 0.08 synced appends and 0.28 wake-ups. Microbenchmarks put their sum at 106 to 142 µs, which makes 41 to 54 cores.
A bare prototype of the edit path had a p99 of 5 ms on wired links, and the lab's lossy links and gestures make that about 40. With a relay down, the limit is the detour plus the time to notice.

## The phases that have an end

| Phase | Half of the machines | 90% | The last | Why |
|---|---|---|---|---|
| Set-up of 160 workers | 188 s | Not in time | Not in time | Fifty were late, and those that we looked at were mostly idle. We infer that the lab's gate, which narrows at any slow step, followed a few slow nodes. The eighth took 103, 164 and 177 s. |
| Catch-up of the killed relay's 32 nodes | 7.6 s | 21 s | 66 s | Not traced. The last two had sound machines, and one of them a starved peer. |

## What the machines did at the peak

| A main thread's time, % | Median node | 90% | Worst |
|---|---|---|---|
| Computing | 50 | 56 | 60 |
| In the kernel | 16 | 17 | 18 |
| Waiting for a processor | 19 | 25 | 36 |
| Inside a turn, for any of those | 85 | 94 | 99 |

| All nodes' processor time | Computing | Sending and receiving | Waking and polling | Disk | Other kernel work |
|---|---|---|---|---|---|
| % | 64 | 14 | 11 | 3 | 8 |

No function stands out: on main threads the relay's own code has 6.5%, QUIC and trunks 7.6%, allocating and copying 7.4%, the store 4.3% and signatures 3.5%. The median node's sync took 3 ms.

| From 4 to 32 nodes a relay | 4 | 32 |
|---|---|---|
| Processor time for an edit, µs | 315 | 385 |
| Trunk packets for an edit | 1.0 | 2.7 |
| Trunks at a node | 13 | 117 |

At a fifth of the edits the nodes already used 140 cores, and a node sent 1,800 pulses a second, which is more than the records that it took.

## Why the last were last

- **Slower machines.** Eleven nodes took under 150 turns a second, against a median of 560. Their hosts stole about a core from each, against 0.12 from the others. Four sound relays had every board, but a viewer reads from one.
  In the calm phase 72,000 devices were away from their own relay, and 13,400 sessions began each second. The eighth had 12 and 560.
- **No room.** Everyone's standby is at the most central relay, whose nodes sat at their cap of 16,600 connections.
- **Waiting for each other.** Cells 31 and 4 had two or three slow machines each, and [collapsed](the-whole-peak-on-0.7/collapse.txt) at all five relays until their devices left. Such a node took 31 turns a second in place of 524, and 1,567 new connections in place of 90. It reported 17 saves in place of 1,599.
  Those cells have 91% of the groups in the listed violations, of which there were 34,627 in all. The listed ones are devices that ended behind, and none is a fork. Nobody read the stores afterwards, so **this run does not show that nothing was lost.**

## What follows

| What the table shows | What to change |
|---|---|
| A tail, from a few slow machines | Measure the wait that devices meet, refuse what cannot be served, and move or repeat a slow node's work. |
| Work that grows with a relay's size | Keep each device's session and standby in one cell. |
| Main threads that are 85% busy | Give each edit less to do. |
