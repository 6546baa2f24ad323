# Half an hour on a large store

[The first try](fetching-cold-data.md) of `workloads/full/large-store.toml` ended when a node was killed for its memory, and nobody knew what had grown.
**Memory and the index's depth now level off. The limit of 50 ms for a turn is missed, and the run had a tenth of a node's share.**

## Method

Five nodes played on one virtual machine of 32 cores, at a load average of 100 to 170 from other work, in release builds without LTO. Washington's store was on the disk, and the other four were in memory.
No limit was set on any node's memory. Instead the lab's `cold_store` dropped Washington's table from the page cache four times a second, so its resident memory is all that it had. From the second third on, `slow_reads` added 2 ms to each wait.

[A probe](a-large-store/probe.patch) samples allocations with their stacks and logs each turn of over 10 ms, and [a script](a-large-store/heap.py) sums the samples.
Every long run had no violation, and was void because the generator was starved for seconds. So take their memory and counts, and not their waits.

## What grew

Warm nodes were flat for nine minutes, so we had been wrong to suspect the index, the sieves or repair. A cold node gained 40 MiB once it began to fetch, and 100 more in a minute when a crowd of readers returned, and kept them. There were two causes, both in the 64 threads that fetch.

- **Each had its own cache of hashed chunks.** That was a thread-local of up to 16 MiB, made when only the main thread read. Its bound had thus become over 1 GiB. It now belongs to the engine, and fetches hash without it.
- **The allocator kept each thread's pages.** The main thread frees what these threads read, and a sleeping thread gives nothing back. One listing by a peer started all 64, and none ever ended. Each but the first now ends after 2 s, once another is idle.

These are single runs at a twentieth of the load and a fifth of the length, about 90 s after the crowd. The first had 1.5 GiB of ballast, and the others 0.5.

| Resident MiB | The cold node | A warm peer | Difference |
|---|---|---|---|
| Before | 349 | 207 | 142 |
| One cache of hashes | 275 | 191 | 84 |
| **And threads that end** | **218** | 198 | **20** |

We did not build a `collect` in each idle thread. It would leave 64 threads with a page for each size of block, and the node would have to lend the store its allocator.

The first try's limit of 340 MiB was also too low for any node, as the peaks below show.

## The half hour

This is a tenth of the workload: 1,440 edits a second, with 4 GiB of ballast. The store grew from 4.4 to 5.0 GiB, which is 15 times the node's usual memory and 13 times its most under load. The nodes used 1.1 cores together.

| Washington | Minutes 0 to 10 | 10 to 20, with the crowd | 20 to 30 |
|---|---|---|---|
| Resident MiB, median and most | 318, 348 | 327, 395 | 326, 347 |
| The same of a warm peer | 289, 307 | 297, 309 | 295, 312 |
| Most sorted runs | 11 | 10 | 9 |
| Records trimmed so far | 20,772 | 67,998 | 98,826 |
| MiB retained at the end | 2 | 5 | 3 |
| Fetches | 56,700 | 108,700 | 127,300 |
| Reads that blocked the main thread | 9,700 | 2,300 | 3,500 |
| Turns of over 50 ms, and a warm peer's | 322, 306 | 262, 206 | 235, 206 |
| Those with over 50 ms of reads | 65 | 35 | 73 |
| Most blocked reads in a turn | 68 | 92 | 99 |
| Those with over 50 ms of processor time, and the most | 1, 50 | 0, 48 | 8, 163 |

The longest turn took 6.2 s, when the whole machine stalled and a warm peer's took 4.0. Most long turns are such waits for a processor, and a read's time includes those too. But 99 reads of 2 ms are too long on any machine.

The probe found about 110 MiB in use besides the tail, so over half of a node's memory is free room in the allocator and the program itself.

| Peaks, none of which grew with the store | MiB |
|---|---|
| The lab's set-up, which founds all groups in half a minute | 570 to 590 |
| A cold node that serves a peer's refill | 440 |
| The heir of a move | 555 |
| A refill of 1.7 GiB, and two of 4.8 | 850, 940, 800 |

A refill has two full tails, and caches each topic that it has pulled for 25 s, which was 190,000 topics of 1.1 kB. We left that, since a topic's entry also holds what waits for it.

## What the main thread still read

`perf record -e block:block_bio_queue --call-graph dwarf` on Washington's main thread found these. The fixes came after the run, and each has only been checked in the simulator.

| Requests to the disk | In a minute of the first third | In 75 s of the second | Now |
|---|---|---|---|
| The search of an old store for revocations, which ballast sets off | 834 | 0 | Fetched, with no test of its own |
| Comparing hashes for batches and pulls | 357 | 143 | Left |
| The epochs that a returning member asks for | 0 | 119 | Fetched |
| Pledges, while a peer is late | 46 | 57 | Left |
| A directory that a change is checked against | 38 | 0 | Fetched |

In the first third the store mostly counted as warm, since 20 waits of 0.3 ms a second are tolerated. We take the hashes of the second to be fetches whose findings a flush had dropped. Outside the lab the page cache would still have those.

## Deletions, erasures and fences

- **A deletion** drops the group's Welcomes and its first board's rows in the first step of its erasing, which is rehearsed, and no longer with its epoch. Fetching the Welcomes with each intent would have read them for every change.
- **An erasure's** rehearsal lacked one row, and two scans ended a key early. Its test had also counted its own look at the store as a wait.
- **The sweep of fences** waits twice for each step: for the rows of authors, and then for the boards that owe a fence. One rehearsal cannot tell which those are, since the removal is not in the table yet.

## Starts, a refill and a move

[This script](a-large-store/after.py) timed them on the run's stores of 5.1 GiB and about 540,000 groups, with no devices and no delay between relays. For a reboot it drops the store's pages and the node's proof that its disk is current.

| Seconds | Until it votes | Until it has caught up |
|---|---|---|
| A start after a kill | 0.13, 0.09, 1.15 | 0.5, 0.3, 2.6 |
| A start after a reboot | 0.23, 0.92, 0.57 | 0.6, 1.5, 0.7 |
| In the run, after 30 s away, cold and with 2 ms reads | | 2.4 |
| An empty node, 4.8 GiB | 0.16 | 95, and 79 in the run with five regions' delays |
| Half of the shards to a new node, 2.4 GiB | | 113 |

The first try's store was 1.9 GiB, and took 102 s to refill and 125 s to halve on a machine as busy. So nothing grew faster than the data. A refill used 0.6 cores. A move takes 16 shards at a time, and those 128 steps set its pace at this size.

## `cold` again

It had not been played since stores count as cold less readily. These are two valid runs at real-time priority with the threads that end, as the live editors' seen p99 above the links.

| | Warm | Cold | Cold, 2 ms a read |
|---|---|---|---|
| ms | 8.6, 6.7 | 7.3, 6.9 | 8.8, 8.5 |
| Reads that blocked a main thread, beside 19,000 fetches when cold | 0, 0 | 64, 40 | 5, 5 |

## What stands in the way

- **Turns.** The reads in the table that are left, and [the others](fetching-cold-data.md#what-is-left), are each few. Showing the limit also needs a quiet machine, and a node's whole share a store of 40 GiB.
- **A trunk keeps memory from bulk transfers.** quinn-proto 0.11.19 reuses each of a trunk's 2,048 receiving streams with the capacity of its list of packets. After a refill a node kept 77 and 105 MiB for four trunks, and in the half hour it went from 6 to 10.
  The bound is 56 bytes for each packet of the largest stream that each of those has had, or about 60 MiB a trunk for repair's pages. It ends with the connection. The library has no call that shrinks the list, and fewer streams would change how a lossy trunk behaves.
