# How a relay lays out its disk

A node must sync a record within about a millisecond, read a board's history back in order, find any of millions of
topics, and do the reading on the thread that also serves sockets. The aim was 1.5 µs of CPU for a 400 B record, over
all threads. **We reached 3.1 µs with 10,000 topics and 6.9 µs with 500,000**, so the aim is missed.

All figures come from `cargo run --release -p tessellate-storage --example measure TOPICS RECORDS` on a shared 32-vCPU
AMD EPYC VM. It offers 400,000 records a second, each its own append, to Zipf-chosen topics. Identical runs differed by
up to a third, and compaction costs more in longer runs, so compare only within a row's run length.

## What stayed the same

An earlier probe had a key for each record in fjall at 8-10 µs with one-second stalls, and a plain log at 0.7 µs with
90 ms to read a thousand records back. So every version here acknowledges from a log, keeps recent writes in memory, and
moves them to the table in the background as one chunk for each log.

The log is two files, written over in turn, one for each tail in memory. A list of segments with recycling would do the
same with more states to recover. All commits that wait for one sync go in one frame, so only the last frame can be torn,
and a sound frame after a bad one proves damage. With a frame for each commit the two cases look alike.

## What we tried

| Version | Records | µs a record, 10,000 topics | 500,000 topics | Slowest `logs` call |
|---|---|---|---|---|
| 1. fjall with its own blob files, default filters, two workers | 4 M | 5.3 | 13.3 | 86 ms |
| 2. Partitioned filters, one worker (`fjall-alone.patch`, against 7584233) | 4 M | 4.5 | 6.5 | 135 ms |
| 3. Reads from a version taken beforehand; values of 1 KiB or more in our own files | 4 M | 4.0 | 6.9 | 9 ms |
| 4. As 3, with prefetching and a topic's first log inline (`prefetch.patch`) | 8 M | 4.8 | 9.4 | 3 ms |
| 5. As 3, with values from 384 B in our files | 8 M | 4.1 | 8.7 | 8 ms |
| 6. **As 5, with rarer compactions and recent spans remembered** | 6 M | 3.1 | 6.9 | 5 ms |

Version 6 by thread, with 10,000 and 500,000 topics: caller 1.1 and 1.1 (which includes the generator), log 0.5 and 0.4,
flush 1.2 and 3.8, compaction 0.4 and 1.2, upkeep 0.1 and 0.4. It writes 2.4 to 2.8 bytes for each byte. With 500,000
topics the one flush thread is the limit, at about 230,000 records a second.

- **1 to 2.** A third of all CPU was reading and checksumming the same Bloom filters. fjall does not pin the filter of an
  ingested file, and one that big never stays in the cache. With two workers, the first passes each compaction back to
  the queue in a busy loop.
- **2 to 3.** fjall holds its version lock while it syncs a new manifest, and every read takes that lock. We had assumed
  that reads of an immutable tree never wait. A version can be read without the lock only through the tree's hidden
  interface, which cannot follow pointers into blob files. So large values moved to files of our own, with about 200
  lines for writing and reclaiming them. The price is that both `fjall` and `lsm-tree` are pinned to exact versions.
- **4.** The profile blamed cache misses while gathering a log's appends. Prefetching changed nothing that we could
  measure, and the larger map cost 100 MiB.
- **5 to 6.** Five compaction settings side by side, on 6 M records and 500,000 topics: the default cost 3.5 µs in the
  worker; four level-0 runs and 8 MiB files 2.2; eight and 64 MiB 1.3; eight and 8 MiB 1.0; twelve and 16 MiB 0.8, with
  slower reads. We took eight and 16 MiB.

## What is left

Cost follows the number of distinct topics in a flush, not the bytes: each needs its spans read, two keys written, and
both compacted. With 500,000 Zipf topics that is about one topic for every three records. Writing heads blindly, under a
key for each log, would save the read, but `logs` would become a range scan over every run. We did not build that.

After a run at full speed the process still held 120 to 196 MiB more than at its start, 25 s after the load ended (10,000
to 1.5 million topics). The peak was 376 MiB. Reopening took 50 to 320 ms. Dead bytes are counted only in memory, so after
a restart earlier trims are reclaimed only when the heap has doubled or later trims reach half the table.
