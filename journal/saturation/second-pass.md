# A second pass at three times NATS

This follows [holding the top rate](README.md), which ended at 2.2 to 2.4 times NATS and 39 to 42% of its CPU an edit.

**It ended at 2.5 times and 33 to 35%.** An edit costs 13% less, but the rate rose only 8%, and the relays no longer fill their processors.
The [third pass](third-pass.md) found why.

## Where it ended

`saturate` at full size and length, `--relay-cpus 0-5`, on an otherwise idle Zen 3 machine. The commits alternated in this order.

| Commit | Thousand edits a second | µs an edit | Cores of six | Busiest main thread | NATS 2.15.1 in the same run |
|---|---|---|---|---|---|
| 82fd52d, before | 231 | 22.9 | 5.3 | 98% | |
| c4bc68c, after | 247 | 20.0 | 4.9 | 93% | 100 at 57.7 |
| 82fd52d | 245 | 21.1 | 5.2 | 97% | |
| c4bc68c | 251 | 19.0 | 4.8 | 89% | |
| 82fd52d | 215 | 21.8 | 4.7 | 90% | |
| c4bc68c | 252 | 18.7 | 4.7 | 88% | 101 at 57.0 |

An earlier pair went the other way: 249 at 21.8 before, and 193 at 20.8 after (4e16bb0; NATS 106 at 54.6). The second run's processors
waited 93 s for their host, against 1 s. Its edits were seen in 26 ms at the median and saved in 70, which points to slow syncs.

**What limits it now has not been shown.** Writers keep 20,000 edits in flight, so 300,000 a second needs a mean of 67 ms from making an
edit to its being saved. The median is 44 ms and p99 200. The suspects are the one disk, which takes every edit ten times, and the ten
writers, which with the readers use 8.5 to 9 cores. A quarter of the generator's time is signing.

## What changed

| Change | Why |
|---|---|
| The log is written past the page cache. | It is read only at a start. Reopening after a flood now takes 0.7 to 1 s, where an earlier store took 0.05 to 0.3. |
| Huge pages while a node stores over 50,000 records a second | The gain without the cost in `idle`. The whole heap is moved, since topics' state is as scattered as the tails. |
| Syncs are spaced out with the batches, above 10,000 records a second. | A sync leaves the virtual machine twice. |
| An append no longer touches the tail's index. The first read chains the marks. | One cache miss fewer, and the store needs no hint from the relay. |
| One way to prefetch (`wire/src/prefetch.rs`), also for the gateway's listeners and buffers being filled | A store that misses holds up the next atomic operation. |
| A topic's state remembers its audience and its entry in the open batch. | Two lookups fewer. |
| A busy session's messages are copied as they come, and runs are encoded borrowed. | Fewer reference counts. |
| Headers, lengths and batch entries are read directly. Chain and Merkle hashes share their padding. | They were decoded or staged several times a record. |
| A quiet node gives its free memory back. | See below. |

## Each option, alone

`saturate --time-scale 0.42` on the idle machine, so a cold start weighs more. `page-cache-log-and-quick-syncs.patch` has the second and
third, against dd8fad9.

| Variant | Thousand edits a second | µs an edit | `steady --time-scale 0.25`: saved, ms at p99 |
|---|---|---|---|
| As kept | 206, 249 | 23.6, 20.9 | 30, 39 |
| The log through the page cache | 235, 244 | 22.2, 21.4 | 29 |
| Syncs not spaced out | 255 | 20.4 | |
| No huge pages | 233 | 22.7 | |

None of these differences is larger than that between the two runs of the same build. In the first of those a reader fell behind and
took 192 MB as backfill. **Spacing the syncs has shown no gain** and adds latency to a closed loop, so it is the first thing to try undoing.

Five threads that imitated the logs (150 MB/s each) and five the flushes had syncs of 3.6 to 3.7 ms at the median past the cache, and 5.5 to 6.0
through it, with a sync every 8 ms. With one every 2 ms it was 1.6 to 1.9 and 2.0 to 2.3.

`steady` cost 210 µs an edit before and 212 after, in one pair. Its saved was 56 and 82 on that contended host, before flushes were paced. Repair was not timed again.

## A misleading measurement

There were no cycle counters, and the shared machine was busy. So we gave the five nodes of one run different builds. Three of them have the same
role and agree within 3%. That showed **21% less CPU** for the first changes (8.6 s against 6.7 and 6.9), and we expected to meet the target. On
the idle machine all the changes together gave 13%. Our guess is that saving cache misses is worth more where neighbours empty the cache.

The same method showed nothing for one codegen unit (5.59 s of main thread, against 5.70), nor for passing topics by reference and prefetching
buffers on a node without readers (5.70, against 5.58 before). The node with readers went from 1.26 times the others to 1.21, so the latter stayed.

The last profile, on the busy machine: copying 10%, SHA-256 7%, the flush's thread 15%, the log's 7%, the main thread's system calls 12%, the
allocator 5%, and prefetching and finding topics 6%.

## Not built

| Idea | Why not |
|---|---|
| Writing a record once | [Reads would pay](../owner-path/README.md). If the disk proves to be the limit, this is the one that halves its load. |
| A shorter pledge row | By its fields about 5% of the log's bytes, for a second row format. |
| Decoding without copying the frame | About 1% in the profile, and a slice keeps its whole frame alive. |
| Rarer compactions | Every read would open more files. |
| Larger packets on loopback | It would help only this benchmark. |

## Idle memory

Checking what huge pages cost, `idle` held 235 to 253 MiB a relay at 100,000 groups in two runs, and one node 306, over the target. With
`MIMALLOC_PURGE_DELAY=0` on two nodes of a third run, those held 189 and 190 against 243 to 249. The allocator returns memory only in the course of
other work. A node now asks it to when it stores under 50 records a second: 171 to 173 MiB at 50,000 groups, and 183 to 191 at 100,000, in one run.
Memory after a flood, with huge pages left in place, has not been measured.

## Twice the nodes

Still missed. `scale-out --time-scale 0.5` on the contended host gave 170,000 a second at 16.3 µs with one node a relay, and 169,000 at 25.2
with two. Those used 4.3 of six processors and saved had a p99 of 668 ms, so the processors were not the limit. On the busy machine, with two and
four processors, it was 99,000 at 20.0 and 161,000 at 24.6, which is 1.62 times. A fifth of both profiles was the kernel clearing pages for the heap's
cache. Nothing was changed for the hop itself.
