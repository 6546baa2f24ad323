# The whole peak on 0.8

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
