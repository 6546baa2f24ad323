# Valid runs, and true figures for changes

The whole peak on 0.7 was void, and some of its figures were the lab's own. All runs below were on one machine that other work kept at a load of 130 to 290 on 32 processors.

## Threads

A worker for heavy teams divided its machine among all workers of its class, as if they shared one. Five teams of 2,000 devices had one thread each, and failed.
A worker now takes every processor unless it is told that it shares the machine, as a local run does.

## Timed devices

Only 89 of 160 workers had enough. Timed teams recur every 200 teams, in runs of six, and teams were dealt to workers in turn, so the two periods met in the same workers.
Timed teams now go round first. The teams are the same, and workers differ by at most one timed team of each class. The report gives how many workers were timed.

## The set-up gate

Fifty workers were late while mostly idle. The gate narrowed at every step over a fixed time, so it closed once a fifth of the steps were slow. A founding passes through about ten nodes, and one in fifteen was slow.

| Rule | Outcome |
|---|---|
| Narrow only when nearly all steps pass a fixed time, which was lowered to match | **Failed.** On the busy machine nearly every step passed it, and 4,800 groups took over 280 s. |
| Judge each 32 steps by the sixth quickest, against that time and twice the best round | Chosen. The same groups took 41 and 30 s, though at a lower load. |
| Never narrow | It overloads relays, as [an earlier entry](lab-generator-limits.md) shows. It was played only as a control. |

To compare the rules, 150 teams founded 900 groups on 15 of 0.7.0's nodes. In the harsh case three nodes, one in each cell, ran for 10 ms in every 360. Its pairs ran at the same time.

| Set-up, s | 0.7's rule | The chosen rule | Never narrowing |
|---|---|---|---|
| Two nodes at 6%, in cycles of 32 ms | 18, 26, 20 | 33, 23, 21 | |
| The harsh case | 214, 180, 206 | 130, 183, 188, and 223 with no pair | 190 |

**That is a small gain at best, and we had expected a large one.** In the run of 223 s the gate for foundings stayed 48 to 144 wide, and a gate that never narrows was no quicker. So there the slow nodes themselves are the limit.
In that run and the control, foundings nearly stopped for 20 to 50 s with over a hundred under way, which was not traced. The gate for enrolments still fell to 8 while all of those were slow.
**The wider gate also has a cost.** In that run three teams failed, because a look-up of their founders took over 120 s although four relays were sound. No run with 0.7's rule had that. It is a fault of the product, which a narrow gate hid.
Whether the gate was what held up the fifty workers remains an inference. A worker's lines of progress now give both widths, so the next large run will show it.

## Changes

A light device adds a member without the snapshot that a user's device makes first. In `burst`, 2 of 100 adders were full. Now all of a burst's admins are.
They are checked like any full device, but their edits and views are not timed. That would give one team six times its weight in the run's p99.

The "11 s with a silent committer" was the silenced device's own change, which nobody else waits for. It now has a key of its own.

| 120 changes in a group of 200, one run each, s | 0.7's lab | Now |
|---|---|---|
| A burst: median, slowest | 1.8, 4.3 | 1.6, 10.3 |
| Its epochs | 6 | 13 |
| With the committer silenced: median, slowest | 2.7, 10.9 | 3.2, 6.9 |
| The silenced device's own change | Among those | 11.2 |

Outside bursts, a light admin still adds without a snapshot. So `commit_ms` in `workday` is lower than users' would be.
