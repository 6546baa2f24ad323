# The whole peak on 0.8

**At the whole peak the slowest 1% took 1.3 s on 126 cores, where 0.7 took 12 s on 147. Once a relay had died it took 8 to 24 s, and the relays were never calm again.** The targets are 100 ms and 75 cores.
No board was found lost, and there were 2 violations against 34,627. The run was void, since the lab made 1% of edits over 115 ms late.

## The question

0.8 has closed cells, standbys that bridge stalls, a ladder for slow nodes and a budget for handshakes, and none of these has run with more than four nodes a relay.
With 32, does a node's work still follow its own load? What is the slowest 1% among 160 rented machines, of which a dozen are always slow, and does any cell still collapse in the storm?

[An eighth](an-eighth-after-the-redesigns.md) cannot answer that. It has too few trunks and cells, and with 20 machines luck decides its tail: one build took 157 ms on one set and 6,423 on the next.

## The first try never left its set-up

Commit 64b7919f had 160 machines for nodes and 238 for devices. **We gave them back before the first phase, at a cost of 332 core-hours, so this try has no figure for the main number.**

| Start | What happened | What we made of it |
|---|---|---|
| With 192 shared workers | Teams are dealt in turn and come in six sizes, so each worker had teams of one size, and from 3,760 to 7,040 devices. Those with large teams founded two groups a second. | We blamed the dealing, and began again with 191. The dealing was wrong, but it was not the cause. |
| With 191 | After 220 s, the 40 workers that we watched had founded a median of 900 of their 8,000 groups, with 100 s to go. | We took them for typical, and gave up. |

They were not typical. A last look, in the same step as the giving back, showed that most of the 31 workers that had begun last were nearly done.
The relays were at their limit, and the lab's gate shared it badly. A worker narrows its gate when steps take twice its best time. Those that began first had seen idle relays and narrowed to 8 steps, while those that began 15 s later widened to 1,000.
The first would have widened as the last finished, so the run might have been only a minute late.

The gate now forgets its best time once it is at its narrowest, and all workers together have at most 32,768 steps. Each size of team is dealt in turn. A run can also start when every machine is ready, in place of a guessed time.

Five seconds of all nodes' counters, and profiles of 19, showed this of a million devices that sign up and found groups:

- The median main thread was 100% busy, with 680 messages about epochs and 300 lookups a second. Reads of the store's index were the largest part of its profile.
- 27 of 160 nodes called themselves slow at one moment, although all were short of time.
- The median node had 65 trunks, and one in ten had over 107, where closed cells need 35.

## An eighth first

Since then nodes take fewer turns, send to peers from a thread of their own, excuse far peers from signing and send fewer devices away. Each was measured on one crowded machine, with one cell.
Do they hold on machines whose hosts take time, and does the new start work? A second whole takes nearly all that is left of the budget, so an eighth answers that first.

That build was main at 2a2d034d with the day's changes to moves and to the peers' side, including a thread for sending that [was later dropped](the-peers-lane.md). It had seed 88, 20 machines for nodes and 32 for devices, and cost 44 core-hours. [Its table](the-whole-peak-on-0.8/eighth.md) is beside this entry.
The run was void, since 1% of edits were made 300 ms late. These were poor machines: hosts took 0.4 cores from the median node's and 2.1 from the worst.

| Seen, ms above the links: median, p99 | This build | ba89f43f, on other poor machines |
|---|---|---|
| Peak | 54, 909 | 32, 264 |
| A relay killed | 109, 4,325 | 216, 7,143 |
| It stays down | 118, 4,129 | 283, 25,821 |
| Storm | 123, 1,409 | 401, 20,054 |
| A relay silent | 103, 1,647 | 256, 9,830 |
| Two nodes at 40% | 147, 2,040 | 233, 5,571 |
| The median main thread in a turn: at the peak, in the storm | 57%, 74% | 73%, 97% |

- **The overload that fed itself is gone,** and main threads have more room. The peak was worse, and one run on other machines cannot say whether the build or the hosts did that.
- **Devices are away for far too long.** Of 2,596 that one stall had moved, 1,792 were still away a minute later. Another 8,000 to 13,000 had moved to a relay that only seemed nearer, since distances were timed through queues.
- The table cannot tell a node's lateness from that of the tunnels and the workers' own machines. So the next run also times [bare round trips](the-whole-peak-on-0.8/echo.py) between the same machines.

## The whole

Commit 2a9ade2a, in a profile-guided build, played `full/workday.toml` once with 60 calm seconds and seed 89, as [0.7 did](the-whole-peak-on-0.7.md). It had 160 four-core machines for nodes and 237 for 1,030,000 devices, and cost 482 core-hours.
These were other machines than 0.7's, and processors differ by up to a factor of two. Hosts took a quarter of a core from the median node's machine, over one core from every tenth, and 2.6 from the worst. [The whole table](the-whole-peak-on-0.8/whole.md) and its report are beside this entry.

Waits are in ms above the links, as the median and the slowest 1%. A *bare round trip* is a UDP packet from a worker's machine to a random node's and back, between two programs that outrank all others. An edit within one region makes the same trip.

| Phase | Limit | A bare round trip | Seen | Seen on 0.7 | Catch-up at p99 | Cores | Devices away | Dials a second |
|---|---|---|---|---|---|---|---|---|
| Half the load | 5 to 40 | 5, 140 | 26, 319 | 26, 375 | 2,023 | 94 | 12,600 | 18,700 |
| The peak | 5 to 40 | 9, 260 | 51, 1,278 | 46, 12,100 | 3,637 | 126 | 67,600 | 22,300 |
| A burst of changes | 5 to 40 | 10, 276 | 54, 1,630 | 55, 10,200 | 3,064 | 132 | 67,600 | 25,300 |
| A relay is killed | 150 | 16, 2,085 | 153, 8,028 | 107, 30,000 | 12,190 | 127 | 272,000 | 53,700 |
| It stays down | 85 | 15, 2,525 | 126, 11,928 | 99, 30,900 | 45,613 | 124 | 295,000 | 44,000 |
| It returns to a storm | 85 | 24, 2,692 | 268, 12,911 | 193, 68,200 | 17,170 | 171 | 255,000 | 78,100 |
| After the storm | 5 to 40 | 28, 1,665 | 299, 8,061 | | 12,255 | 168 | 277,000 | 77,000 |
| Another goes silent | 245 | 34, 3,716 | 590, 23,593 | 299, never | 24,379 | 143 | 415,000 | 91,000 |
| It resumes | 85 | 45, 3,894 | 901, 14,156 | | 14,156 | 179 | 437,000 | 110,000 |

The limit for cores at the peak is 41, from the counted socket calls, packets and signatures. Of the 126, 80 computed, 42 sent and received, and 3 served the disk.
The median main thread computed for 38% of the time, sent for 12% and waited for a processor for 15%. By the end it waited for 33%. A change took 5.7 s at p99 at the peak, against 55.
Half of the workers were set up after 284 s, 90% after 296 and the last after 316. The killed relay's nodes caught up after 9, 32 and 73 s.

One violation is a team of 2,000 in which a join timed out during set-up. The other is a reader that ended behind, on a board that a fresh device then read whole. Both [were traced later](large-teams-at-the-whole-peak.md#the-two-violations).

### Why the slowest were slowest

- **These machines cannot show 100 ms.** A bare round trip already took 140 ms at p99 at half the load, and 260 at the peak. That is no excuse for the rest: the figure rises with our own traffic, since tunnels share the nodes' cores. Round trips that got no answer are not counted.
- **At the peak, a few slow nodes set the tail.** Three of them had 53% of the slowest edits, and most of those waited at the author's node.
- **After the kill, devices never settled.** A quarter were still away when all five relays had been up for a minute, and the median had grown sixfold. We infer a loop: a late node is left, each move dials a session and a standby, and handshakes and subscriptions make the next node late.
  In the storm 23,000 devices moved each second, and nodes greeted 43,000 connections. The commonest reason was `Nearer`, which took 91,000 devices to a relay that was not theirs. The least of four round trips cured that on one machine, and not here.
- **Three nodes, of cells 5, 8 and 16, had half of the slowest edits in the storm.** Some of cell 5's waited for over two minutes. They did arrive, which those of 0.7's two collapsed cells did not.
- **Cells are closed only while all is well.** At the peak a node had 41 trunks and sent 107 pulses a second, where 0.7 had 117 and 1,800. In the storm it had 95 trunks.

### What stands in the way

1. **Dials.** Even the calm peak has 22,000 a second, for 9,000 moves. On one calm machine 16,000 devices dial 470 times a second with hardly a move, so that shows without a cluster. Count dials by reason first, and give a device a budget for those that no failure forces.
2. **`Nearer` should never leave the nearest relay that a device has known.** It may also be a device's way back from a far relay to the second nearest while its own is slow, which the table cannot tell apart.
3. **`Stuck`, `Busy` and `Overdue` move devices while all relays are late,** which can only add work. They had moved 195,000 of those that were away at the end.
4. **An edit costs 316 µs,** and half the cores needs 190. [The devices' side](the-lane.md) and [the peers'](the-peers-lane.md) say what is left.

## On one quiet machine

`workday --time-scale 0.5` ran on 32 quiet cores, in turn with 0.7.0, with fresh seeds and plain release builds. No run was void or had a violation.

| | 1bf4b821 | 2a9ade2a |
|---|---|---|
| Seen at p99, ms | 44, 62, 45 | 49, 54, 50 |
| Saved at p99, ms | 58, 61, 58 | 73, 80, 74 |
| µs an edit | 369, 355, 364 | 283, 278, 286 |
| Memory, MiB | 2,638, 2,772, 2,587 | 3,344, 2,968, 3,125 |

So [the calm tail of 130 ms](an-eighth-after-the-redesigns.md#on-one-quiet-machine) is gone, and an edit costs 22% less. Memory has grown by 18%, which is not traced.
