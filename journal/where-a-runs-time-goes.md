# Where a run's time goes

## The problem

The table for the whole peak on 0.7 took two scripts, a profiler on every machine and counting by hand. It still could not say what the slowest 1% had waited for.
Finding that most of them were saved at once and then waited at the viewer's node took a third script, over whole histories.

## The step and the node

| Option | Verdict |
|---|---|
| Stamps from each node on each edit | They add bytes to the hottest path, need clocks that agree, and 0.7's nodes could not be compared. |
| Keep every history, and study it later | A small run's come to hundreds of megabytes. |
| **Infer it from the two devices** | Chosen. One worker has both, on one clock, and also emulates their links. |

The worker knows when an edit was made, sent, saved and seen, what losses cost it on each link, and where each device was. What remains was spent in the relays.
That counts for the author's node as far as saving was late too, and otherwise for the viewer's. So a node that waits for a slow peer is named in the peer's place, and the tables of nodes must settle that.

No worker knows the p99 of the whole run. Each hands in counts by cause and by length, in four buckets a doubling, and the report takes the top 1% of their sum.

With `washington-0` at 6% of the time, 83% of the slowest 1% were put at that node, mostly while their devices left it. At 3%, after they had left, 76% were detours.
We had expected to need only the steps at nodes. Without `detour`, the sound relay that took the devices in would have been blamed.

## The limits

**For a wait,** it is what losses and narrow links cost the same edits, since the links' delay is already taken off.

**For processors,** it is the run's own counts times the least that each operation was measured to cost on a virtual x86 machine, a few at a time on cold sockets.

| Operation | µs |
|---|---|
| A socket write, with its TLS record | 11.5 |
| A socket read, with its TLS record | 3.1 |
| A trunk packet, sent and received | 5.4 |
| A signature, and a check | 12, 40 |

Syncs and wake-ups are left out, because a lightly loaded node makes many that it does not need: 22 wake-ups an edit at 26 µs would put the limit above what nodes use.
A limit from deliveries alone would be wrong the other way, since one write carries several. **A design that makes fewer writes lowers this limit too,** so compare `per_edit` beside it.

## The nodes' time

It comes from `/proc` and the nodes' status, with no profiler. The kernel's time is split by thread, so `sending` includes waking and page faults. `perf` put those at about half of the kernel's time at the peak. `--profile-at` still runs it.
A stopped or robbed node shows as `held_in_turn`: 91% for the slow node above, and 0 for the rest.

## One script for many machines

Each machine lays out the same cluster from the seed, so nothing passes between them. With `--node-lab`, the earlier release's own lab writes the layout, so that its nodes meet no key or feature that they do not know.
It was tried as 13 processes on loopback addresses, with this build's nodes and with 0.7.0's, and has not yet run on separate machines.

Those trials had no delay between relays, and reported a valid run with a median saved excess of 0 ms. A host now voids the run if a trunk's round trip is under 90% of the workload's.
