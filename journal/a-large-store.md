# A store far larger than memory

The owner reads its store on the main thread. With an empty page cache, a model tester saw live edits go from 10 to 52 ms at p99, beside 2,250 openings a second. An opening took 4 to 31 waits for the disk.
This entry has one change that is built, a count of what an edit costs the disk, and designs for the rest. **Only the first design is built,** with the changes that [its own entry](fetching-cold-data.md) explains. [Another entry](bugs/compaction-falls-behind.md) covers compaction. The programs are in `a-large-store/`.

## Built: a page's chunks are fetched at once

A board that is edited all day has a chunk in the heap for each flush, and a page read them in turn. Now `disk/read_ahead.rs` lists as many as the page can hold, up to 32, announces them with `posix_fadvise`, and then reads them.

`reads.rs` read 200 boards from a store of 700 MB, and checked every record. It emptied the heap's cache, and left the index's. A temporary switch made the batch one value in every other pass. These are three passes each, in a test build on a very busy machine, so trust the counts most.

| Read | | Waits for the disk | Median, ms | p99, ms |
|---|---|---|---|---|
| 30 chunks, cold | In turn | 19, 24, 28 | 2.8, 6.8, 8.1 | 12, 39, 31 |
| | At once | 0.5, 0.7, 1.0 | 1.7, 1.0, 1.2 | 5.2, 5.8, 9.9 |
| 30 chunks, warm | In turn | 0 | 0.33, 0.26, 0.27 | |
| | At once | 0 | 0.27, 0.26, 0.20 | |
| One chunk, cold | In turn | 1 | 0.20, 0.17, 0.20 | |
| | At once | 1 | 0.28, 0.20, 0.17 | |

Both ways take 184 kB from the disk for 60 kB of records. We have not measured what whole nodes gain.

**Keeping heap files open is not worth it.** Opening and closing one took 5 µs, beside 170 for a cold read. A batch now shares a file between neighbouring values. A cache of descriptors would seldom hit among thousands of files, and would hide a deleted file from the scrub.

## What an edit costs the disk

Release 0.7.0 took 1,500 edits a second in 300 groups for a minute, without snapshots, in one lab run that was void for its timing. We parsed one node's write-ahead log, and counted its table with `census.rs`.

| Bytes for each edit | | Needed? |
|---|---|---|
| **Stored** | **about 215** | |
| Sealed body | 89 | Yes |
| Signature | 65 | Yes |
| Author and stream | 42 | No. A chunk could name each once. |
| Rest of the header, lengths and chunks' heads | 8 | Yes |
| Index | about 10 | Yes |
| **Written to the log** | **1,210** | |
| The record | 204 | Yes |
| Its topic, log and two heads | 111 | About 45. Both heads' hashes follow from the records, except for a log's first in a generation. |
| Pledges' rows, put and taken back | 182 | Until four relays cover the edit. They almost never reach the table. |
| Frames' headers and other rows | 7 | Yes |
| Rounding each sync to whole blocks | 706 | It is 4 KiB for each sync, which here carried 5.8 edits. |

The other file of the log gave 1,050 in all. The flush writes the stored bytes once more.

So most of what is written goes with the number of syncs, and shrinks as the load rises: it would be 41 bytes at 100 edits a sync. The avoidable part is about 40 stored and 110 written. Both need a new format, and neither shortens any wait, so we changed nothing.

We had expected waste in the table, since the tester's board of a million edits stored 410 bytes for each. An edit takes about half of that. That run made snapshots of up to 20 MB, and trimmed records and older snapshots are retained, so we take the rest to be snapshots. We did not count that store.

## Design: park a request while its group is fetched

The core reads the store in over 160 places, so reads stay synchronous. **Other threads only warm the caches, and the main thread then reads as it does today.**
A parked request has read nothing and decided nothing. Epochs, trims, removals and moves in between therefore need no new rules: rights and ownership are checked when it is served. A wrong guess of what to fetch costs a wait, and never an answer.

We rejected handing the fetched values to the core. A flush can land and its tail be dropped between the fetch and its use, so each such value would need invalidating. Warming costs a second, warm read instead, which the tester measured at 24 to 147 µs.

1. `Store::fetch(Want) -> Option<FetchId>` starts a fetch, and `Event::Fetched(id)` ends it, as a ticket does a sync. A `Want` has row keys, topics, and optionally heads with a number of bytes. `MemoryStore` returns `None`, which means "read now".
2. `DiskStore` has a pool of reader threads. Each runs `View` with empty tails over the published version, and drops the result. It reports failures through `Shared::fail`. At 2,300 openings a second, nine reads each and 2 ms a read, 41 reads are under way, so start with 64 threads.
3. Equal wants share one fetch. Live work goes ahead of backfill, and backfill ahead of repair. With 4,096 waiting, the scheduler's classes get no credit, so the queue that grows is the waiting room, which is bounded.
4. Fetches that ended are reported once a turn. One that has taken a second is treated as ended, so no request depends on the pool.

| Who parks | Where | When | What is fetched |
|---|---|---|---|
| Subscriptions, lookups and questions about news | `WaitingRoom::clears`, with a map from fetch to sessions beside `unbriefed`. The shortcut in `admit` must ask too. It comes before `unbriefed_groups`, which reads the seat. | The topic is not cached. | Seat, standing, attention, spans and the board's rows |
| Pages of history | Before `read_page`. The reader loses its turn and keeps its place. | The cursor is below what the tails hold. | The page. Fetch the next one as this one is sent. |
| A first edit | `admit`, in a queue for the topic, since edits overtake subscriptions and must keep their order | The topic is not cached. | As for a subscription |
| A peer's live records | `Parked`, with one more `Need`. Other topics of the batch go on. | The topic is not cached. | Standing and spans |
| Repair, shedding, erasing and the feed's lists | Their own steps | Always | The next step's range, while this one runs |

A subscription's question to the witnesses should start the fetch at the other four relays, so that the first edit finds them warm.

**Checks.** `SimStore` keeps a set of warm keys, empties it at random and at each start, and ends fetches after a drawn delay. A read outside that set on the first four paths fails a check. Scripts remove the member, trim the log, delete the group and move the shard while a request is parked. On real nodes, export the main thread's `read_bytes`, which should stay flat.

Build the first two rows first, since they are what the tester's workload plays.

## Design: keep a group's rows together

A row's key is its table's letter and then its group, so each table's row is in another block. By `census.rs`, a group of two devices has about 1.2 kB in the index: eight small rows, four places in the heap and its spans. That fits one block of 4 KiB. Its 7.8 kB of MLS state, roster, epochs and Welcome are in the heap, and a plain opening needs none of those.

1. In format 6, rows that an opening reads get the key `g`, group, letter, rest. Spans get `g`, the group, a byte that no table has, and the rest of the topic's key. Chunks stay under `c`, or they would push the rows apart.
2. The mapping belongs in `engine/layout.rs`, with the set of letters given at opening. Then the log, the tails, the notes of a move and all callers keep their keys.
3. Move standing, seats, snapshots, usage, boards, authors and released blobs. Leave the sparse tables that are listed across groups, such as `Assents`, `Withheld`, `Erasing` and `Trims`, since listing one would then read every group. An absent row costs only its filters.
4. `Epochs::groups` and `topics_in` do list moved keys across groups. They must seek from group to group, since a large group has thousands of seats. Repair's listing calls both, so measure it before and after.
5. Migrate in the background, by shard. One ingestion writes a shard's new keys, deletes its old ones and advances a cursor in the table, so a kill loses nothing. Readers take the cursor from their version, and a flush reads it under the writer's lock. Until a large shard is split into steps, it holds up a flush.

An idle group's rows then end up in one level, and an opening takes one block and its chunks, plus whatever filters and block indexes are not cached. Filters take about 10 bits a key, so `cache_mib` should grow with the index. Do this after parking: it divides the disk's work by about three, but only parking takes the wait off the main thread.

## Design: merge a log's chunks

This needs no new format, since a chunk's key is its end and its value begins with the head before it. When a topic has been in no flush for ten minutes, upkeep joins its neighbouring chunks of under 8 KiB, up to `CHUNK_BYTES` and `CHUNK_RECORDS`. It writes the joined chunk under the last one's key and deletes the others, in one ingestion. It must read them inside that ingestion, so that no trim comes between, and count them as dead bytes.

That writes such records once more. It would take the read above from 30 requests and 184 kB to 2 and about 68 kB. Fetching at once has already removed the waits, so this is last, and matters only on disks that limit requests a second.
