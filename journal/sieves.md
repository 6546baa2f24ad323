# Sieves in front of the index

In the set-up of the whole peak, main threads were fully busy, and about 40% of that was reads of the index, with eight sorted runs. The stores were warm.
The profile had two parts: looking up each run's filter through the cache, and decoding data blocks. Founding a group reads dozens of rows that are absent, and a lookup or a change scans short ranges.
**The tree's filters serve no range,** so each scan, and each read of a log, sought in every run and decoded a block of each.

## What was built

`disk/sieves.rs` keeps a Bloom filter of one word a lookup for each file. It holds every key but the chunks', and the first 33 bytes of all keys, which name a group or a user. A read asks the tree only for files that pass. A range within one such prefix merges those files itself, and any other goes to the tree as before.

A sieve is made by reading its file, on the thread that publishes a version. The newest files come first, within half of `cache_mib`, and a file without one is always read. Nothing on the disk changes.

## Figures

[This program](sieves/reads.rs) reads a warm store of 105,000 ids in eight runs. The times are µs of the thread's own processor time, in three runs in turn on a very busy machine, built with `opt-level=2` and debug assertions.

| Read | Before | With sieves |
|---|---|---|
| An absent row | 3.7, 3.4, 3.3 | **0.6, 0.8, 1.4** |
| A row | 7.9, 7.6, 7.0 | **4.7, 4.7, 7.0** |
| A group's rows of one table, when it has none | 30, 35, 29 | **2.3, 2.5, 3.4** |
| A log of one record | 46, 59, 48 | **9.9, 11, 14** |

We have not measured whole nodes, nor the cost, which is one more pass over each new file.

## Not built

| Option | Why not |
|---|---|
| Fill the filter while a flush writes its keys. | It saves that pass. But compaction makes files at the same time, and a filter on the wrong file would hide rows. |
| The tree's own filters, whole and pinned | It pins none for ingested files, and they would not serve ranges. |
| Merge after fewer than eight runs. | It doubles compaction's cost, and at best halves the reads. |
| Remember the core's last reads, as those of fetches are. | It would help rows that are there and are read again, which sieves hardly do. It is the next thing to try. |
| [A group's rows together](a-large-store.md#design-keep-a-groups-rows-together) | It needs a new format, and each row would still be a lookup. |
