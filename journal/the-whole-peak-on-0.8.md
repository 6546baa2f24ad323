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
