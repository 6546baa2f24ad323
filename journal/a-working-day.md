# A working day: the start

The workloads made edits one by one on wired links, with no cursors. `workloads/workday.toml` keeps the mean rates of
`peak-slice` and adds gestures, cursors, switching boards, coming and going, and three classes of link.
**Commit 0b1a214 added it, and is the start against which cuts in relay CPU are measured.** No tuning has been tried yet.

## Choices

- A keystroke counts as a first edit, like a paste or a drag's first frame. Keystrokes are about 100 ms or more apart, so none should wait for another.
- A cursor's age is sampled at each move, until a viewer shows that place or a later one. Timing only the states that arrive would reward dropping them.
- A wait between two devices counts for the worse link, so "wired" means both ends.
- Edits may share a record, and light devices make real Yjs updates. Otherwise merging a gesture could not be measured.
- Teams are a little larger than in `peak-slice`, since members are not always on the same board. That keeps about five deliveries an edit.
- In `full/workday.toml`, 0.3% of the devices on a board of 2,000 move a cursor. With 2%, each viewer would get 800 states a second. That file has not been run.

## Figures

Two runs on 15 virtual machines with four AMD EPYC cores each: one for each relay, and ten for devices. Between relays were the
regions' round trips and 0.1% loss. Both runs were valid and had no violation. Each had 32,000 devices connected, 47,674 groups, and 12,550 edits,
66,900 deliveries and 16,150 cursor moves a second. In the second, one node was profiled for 15 s.

| | First run | Second run |
|---|---|---|
| Relay processes, cores | 4.91 | 4.75 |
| µs an edit | 391 | 378 |
| Main threads busy | 75 to 95% | 71 to 93% |
| Whole relay machines, cores, with their network tunnels | 12.4 | 12.2 |
| For each edit: socket writes, reads | 15.1, 2.3 | 15.3, 2.3 |
| Syncs, signatures, checks, wake-ups | 0.08, 0.75, 0.42, 0.44 | 0.09, 0.78, 0.44, 0.48 |
| Bytes to devices, on trunks, to disks | 6,688, 3,902, 4,435 | 6,705, 3,540, 4,520 |

| Excess p99 in ms, in each run | Wired | Wi-Fi | Mobile |
|---|---|---|---|
| Seen, first edit | 75, 60 | 81, 81 | 287, 285 |
| Seen, rest of a drag | 244, 72 | 211, 211 | 295, 291 |
| Saved | 92, 87 | 129, 135 | 326, 330 |
| A cursor's age | 109, 109 | 143, 157 | 317, 322 |

The main threads were nearly full, so these tails include queueing. Mobile's are one lost segment, which holds a stream for 200 ms and a round trip.

## Profile

One node, 15 s of `perf record -g`. The kernel has 46% of the samples. `sendto`, with all that it calls, has 23%, and switching threads 7%.
The main thread has 75%, and the threads that help with writes 18%. No function of ours has more than 1.3% by itself.

An edit has 5.3 deliveries but costs 15 socket writes, against 6.3 in `peak-slice`. Cursors are the likely cause of most of the difference,
and so the first thing to cut. No run without cursors has confirmed that.

## One owner thread at 50,000 records a second

It takes them, with little to spare. The same machines each ran one owner behind two gateways, once for each load.

| Load | Result |
|---|---|
| `one-owner`: 10,000 pairs, 50,000 edits/s, 2,500 changes a minute | Valid and clean at 49,910 edits/s. The owners' processes used 0.62 to 0.79 cores, and their main threads were busy 57 to 86% of the time. Excess p99 was 39 ms seen and 75 ms saved. |
| `steady --scale 2.5`: the same rate, with 250,000 deliveries/s | Void, and it collapsed: 46,000 edits/s, owners up to 95% busy, 1.3 records an edit, and seen p99 24 s. The machines used three of their four cores. It reported 7,614 violations, but the nodes were ended 20 s into a drain of 30 s, so that count settles nothing. |

It was repeated twice on the same kind of machines, with the nodes kept until every device had finished. **Neither run had a violation,** and both were void, with the generator 160 to 170 ms late.
One collapsed again, with seen p99 at 33 s, and everything had arrived about 55 s after the load ended. A drain of 30 s would have counted that rest as violations. The other reached 3 s, and drained in time.

In the collapse an owner's main thread filled, and its turns grew to half a second. Its trunks then lost tens of thousands of packets. Devices failed over and sent their edits again,
so that one owner took over three times as many records as there were edits, and served 1.3 GB of backfill. That was before a resent edit ceased to be appended again.
