# Slow nodes and reordered trunks in the lab

## The problem

In the whole peak on 0.7, eleven of 160 machines lost about a core to their hosts, and the slowest 1% of edits took 12 s. No workload could show that.
A node judged its own health by `schedstat`, which leaves out the time that a host takes. So a fault must take time in a way that this file does not count either.

## Options

| Way to slow a node | Why not, or why |
|---|---|
| A cgroup's quota | The node reads the lost time in `schedstat`. The first reproductions had to spoil that path in a copy of the program. It also needs root. |
| Busy neighbours on the same processors | The same, and they cost the machine a core. |
| A sleep inside the node | It slows one thread, and cannot be played on an earlier release. |
| **Stop and continue the process** | Chosen. It needs no root, holds every thread, works on any machine and release, and a stop counts neither as running nor as waiting. |

Only the last was built. A cycle lasts 10 to 30 ms at random, so that it keeps step with no timer. The lab measures each run and lengthens the stops to match, up to 40 ms each.

## What it shows on 0.7's nodes

One run of `slow-node`'s load, with a different node slowed for 25 s at each share. The machine was heavily overloaded by other work: the calm p99 was 233 ms. A node used about a third of a core when calm.

| Share | The node is in a turn | Longest stall, s | Catch-up at p99, s | Devices away | The slowest 1% waited at that node |
|---|---|---|---|---|---|
| 1 | 42% | 0.5 | 0.7 | 23 | |
| 0.3 | 68% | 1.2 | 1.7 | 4 | Hardly |
| 0.2 | 90% | 2.5 | 2.3 | 4 | At least 74% |
| 0.12 | 81% | 2.1 | 2.8 | 366 | Partly |
| 0.06, in another run of 18 s | 100% | 5.9 | 2.3 | 449 | 83% |

At 0.2 a node keeps its devices and serves them late, and at 0.06 they flee, so the workload plays both.

**A wrong guess.** We began with 0.06 and 0.03, from the cgroups' figures. Both only made devices flee. The node also used no less processor time at 0.03 than at 0.06.
On a busy machine the thread that sends the signals wakes late, and stops of at most 40 ms cannot make up for that. So a share below about 0.05 is exact only on a quiet machine.

## Reordering

The proxy holds a share of the packets for a random time while the rest keep their order. A unit test shows that they are overtaken and still arrive.
**`reordered` has not yet shown quinn's discards.** Its one pair of runs, at over three times today's rates, was void on the overloaded machine, and the run without reordering was the slower one.
