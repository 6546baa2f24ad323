# What left the processors idle, and why two nodes were no quicker

This follows the [second pass](second-pass.md). All runs are on six, four or two of a Zen 5 machine's processors while others compiled on
the rest, and are shortened with `--time-scale` 0.25 to 0.45. The same build gave 173,000 and 233,000 edits a second a quarter of an hour apart.
So only what was measured *within* a run decided anything.

## `saturate`: the disk first, and then three limits at once

Beside each run we read every thread's time running and waiting to run, and the disk's counters. `trace.patch` adds the time of each sync,
and switches options every 400 ms in a shuffled order, so that all see the same noise.

| 6038b8e | Thousand edits a second | Relays' processors idle | Disk | A sync of the log |
|---|---|---|---|---|
| On the disk | 198 | 17 to 32% | 956 MiB/s, 98% busy | |
| Again | 233 | 26 to 33% | 1,056 MiB/s, 96% busy | 9 to 11 ms |
| Again | 173 | 39 to 41% | 736 MiB/s, 100% busy | 13 to 19 ms |
| Stores in memory | 268 | 11 to 25% | | |
| Again, with fresh memory dear | 246 | 2 to 8% | | 0.4 ms |

The rate followed the disk, at about 4.3 KB an edit: five times 490 B of log and a record of 340 B in the heap. The brake was on for under
6% of the time. Twice the window gave 198,000, and twice the wait.

We were about to design writing each record once. First we asked what the disk could take, from ten threads writing past the cache:

| Writes | MiB/s |
|---|---|
| 1 MiB from small pages | **689** |
| 1 MiB from a huge page | **3,054** |
| The same, to new blocks | 2,254 |
| The same, each synced | 1,724 |
| 256 KiB from a huge page, each synced | 1,043 |

A virtual disk is handed each piece of physical memory separately. The block layer's trace showed nearly all of our large writes cut at 1,040,384 bytes,
which is its limit of 254 pieces. **So the buffers were in small pages, although the heap had been moved to huge ones**: only 60 to 75% of a node's memory was.
The allocator splits a huge page whenever it gives part back. The two buffers now have mappings of their own.

The trace then showed whole writes, and 90% of memory in huge pages. **The rate did not follow:** 222,000 a second at 20.8 µs (5b988de), with the host taking 3% of each processor.
A write took 1.7 ms in place of 3.4, and a sync 6 to 7 ms in place of 9 to 11. Three limits now lie close together, and in a closed loop each leaves the others idle at times:

| Limit | Measured |
|---|---|
| The ten writers. A device is one task, and signs every edit. | A writer at the least busy node made 24,000 a second, no more than one at the busiest. With stores in memory it made 29,000 to 32,000. The generator's processors were 87% busy. |
| The main thread of the node with three writers and a reader | 82% running and 10% waiting for a processor. The others ran 56 to 69%. |
| The disk's syncs, two in each edit's way | 89% busy |

The relays' time was 72% main threads, 17% flushes, 6% the log and 4% compaction.

A last pair went the wrong way: 181,000 at 22.1 µs for 5b988de (NATS 90,000 at 62.8 in the same run), and then 217,000 at 20.7 for 6038b8e. During the first the disk also took
twice as many writes, presumably others', and the reader's node ran 88% of the time. **So no gain in rate has been shown**, only shorter writes: 2.1 ms against 3.2.
`steady` and `idle` were not run again.

## Huge pages: early, and once

One gauge in the store now says lull, ordinary, surge or flood. The node had a second one, which counted records.

**Our first version had only "flood"**, which takes six seconds or more so that a repair stays in the cache. By then both tails had been touched in small
pages. Moving them took each node 2.5 s of processor time, and the rate fell to a third meanwhile. Memory needs the quick answer and the cache the slow one.

That run also fell to a fifth for 3 s about when the pages were due to be joined again, as was done every 16 s. The allocator is now told to give back only
whole huge pages during a surge, and nothing is joined again.

A lull forced a collection every 2 s. Once would not do, since the tail is freed after 10 s and topics after 25. It is now six times in the first minute.

## Spacing the syncs

It stays. With the two alternating every 400 ms within one run, in thousands of edits a second and µs an edit:

| The run | Spaced | Not spaced |
|---|---|---|
| Disk full, before the buffers were mended | 192 at 20.8 | 172 at 22.7 |
| The same, with twice the window | 217 at 20.8 | 203 at 21.8 |
| After | 228 at 19.8 | 227 at 20.7 |
| Two runs without link-time optimisation (see below) | 145 and 110 | 139 and 123 |

It saves about 4% of the CPU, and gains 7 to 12% where the disk is the limit. Halving the batches' spacing as well changed nothing.

## Twice the nodes

`scale-out` at 6038b8e gave 142,000 a second at 13.7 µs with one node a relay on two processors. Two nodes on four gave **95,000 at 41 µs**. The processors were
full, the generator used a third of its own, and the disk took less than with one node. So the limit was the product's, and it was not the hop's own cost:
relays repaired 270,000 records, served 166 MB of backfill, and readers were 14 s behind.

**The brake did not cross the hop.** A node slowed its own devices when one of its own trunks lagged. But an owner also takes records from the relay's other gateways, and those went on at full speed.
That is the [first pass's](README.md) decline again. An owner now tells its relay's other nodes.
Braking only the devices that use that owner would be finer, but a bulk writer of many groups uses them all.

| 5b988de, 8 s of warm-up and 17 s measured | Thousand edits a second | µs an edit | Repaired | Backfill | Seen at p99 | Disk busy | Generator's processors idle |
|---|---|---|---|---|---|---|---|
| One node a relay, two processors | 107 | 18.1 | 0 | 7 MB | 0.25 s | 41% | 65% |
| Two nodes, four processors | 147 | 25.3 | 8,592 | 0 | 0.86 s | 51% | 44% |

**The collapse is gone, and 1.37 times still misses.** It is one pair, and the host was slower than for the first. Neither the disk nor the generator was the limit. What is left:

- **Uneven shards.** The busiest groups fall to one node of each pair, which used 43% of a processor against 31%. The brake was on for up to half of the time, and holds both to the busier one.
- **Fresh pages** were 8% of the profile with two nodes, in the flush's thread. A node under 35 MB/s writes its heap through the cache. Both runs were still speeding up after their short warm-up.
- **The hop** and the signatures are presumably the rest. They were not separated.

The brake's floor also matters on nodes this small. Twenty writers at 2 MB/s are 110,000 edits a second, so a slower cluster than that cannot be protected.
A processor for each node needs ten for the nodes and about eighteen for the generator, and was not run.

## Not built

| Idea | Why not |
|---|---|
| Writing a record once | It would still shorten the syncs, but only where five relays share a disk. A quiet board would cost a read for each record, and the log takes 40% more room than the heap. |
| A shorter pledge row | Leaving it out altogether took the log from 490 to 415 B a record. A shorter one would save about 3% of the disk's bytes. |
| Tails of 256 MiB during a flood | Compaction is 7 to 8% of the relays' time after 15 s, and this should cut it. It was not measured. |
| More writers or a larger window | The window changed nothing, and ten writers are what NATS is measured with. |

**Builds without link-time optimisation spoiled several runs.** They cost 35 to 39 µs an edit, on a host that was also slow. The two were never separated. Its profile shows the hashing's
and prefetching's small functions as calls. With it, a fixed 25,000 edits a second a team overloaded the nodes, and that comparison of one node with two told us nothing.
Its two-node run was void, and reported 1,346 boards of one reader as never caught up. That reader reconnected some seconds before the lab ended the drain early,
and the lab does not look again at groups that have settled. We take it for a false alarm, but have not shown that.
