# Flushing without holding up the log

## Problem

In `steady`, "saved" had a p99 of 30 to 77 ms from run to run, while "seen" stayed at 14 to 17. Only saving waits for a disk, so
syncs were the suspect, but nothing had shown it.

## Finding it

[A patch](timing-the-syncs.patch) logged every sync of the write-ahead log, every flush of a tail, and every time that the log's file
grew. It also has switches for the options below. `steady --time-scale 0.4` ran on a quiet 32-vCPU machine, three times for each row, in turn.
The five nodes share one disk.

| | A log sync during a flush, p99 | While the file grows, p50 | Otherwise, p99 | A flush | Saved p99 |
|---|---|---|---|---|---|
| Stores in memory, as a floor | 0 ms | 0.6 | 0 | 0.12 s | 24, 25, 26 |
| The log through the page cache | 11, 30, 34 | 1.6 to 5.1 | 1 to 2 | 0.2 to 0.3 | 30, 30, 38 |
| The log past the page cache | 22, 34, 44 | 1.7 | 1 to 2 | 0.18 | 28, 29, 32 |
| The same, with the log's files made full size at the start | 24, 26, 36 | | 1 to 3 | 0.18 | 27, 28, 39 |
| **The same, syncing the heap each 512 KiB and resting three times as long** | 3, 4, 9 | 1.8 | 1 to 3 | 0.5 to 1.0 | 26, 28, **64** |
| Both | 3, 3, 5 | | 1 to 3 | 0.5 to 0.7 | 25, 26, 31 |

Every ten seconds a flush put tens of megabytes in the page cache and synced them at once. A log sync that came then waited for all of it, up
to 62 ms. The nodes had started together, so all five did it at the same moment. That is about 1% of the time, which is why the p99 jumped about.

The 64 is not the disk's: its syncs were quick, "seen" was 31 in that run, and the host kept the processors waiting for 95 s in that round, against 2 in the last.

**Wrong guess:** I had expected the log's growth, since its files had just become larger and each step waits for the file system's journal. That costs under 2 ms.

## Choice

A flush syncs and rests, but only if its tail did not fill up, and for 2 s at most. So a node under heavy load, or on a slow disk, loses no throughput that it needs.
Full-size files at the start gain nothing that shows, and would cost every small relay 200 MiB.

Not covered: the index's own files and compactions, and reclaiming the heap, still write at full speed. Syncing without the rest was not tried.
The buffer has since become 1 MiB, and each step with it.

## Outcome

At 484dfba, in turn with fa81d8d, saved was 25, 26 and 30 ms against 47, 44 and 36. The worst region had 27, 28 and 31 against 50, 49 and 40. The log's bypass of the page cache is in that gain too.
