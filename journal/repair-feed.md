# Finding what a relay has missed

## The problem

A relay that was away must find what changed among 1.5 million groups without asking about each, and a relay that
was never away must still find the rare batch that died with its origin.

## Options

Argued through; only the last was built.

1. **A digest per shard,** compared now and then. At the peak each of the 4,096 shards takes 100 edits a second, so
   two relays' digests never match, and every comparison ends in a listing.
2. **Hints:** the origin remembers what a peer did not acknowledge. It says nothing when the origin dies or when the
   peer loses its disk.
3. **A number per record and shard.** Exact, but an index write for every record.
4. **A feed of changed topics.** A topic is listed once per ten-second era in which it changes, in one row per sync.

We chose 4. Its cost follows the number of distinct busy topics, not of records. A peer's place in the feed is stored
on the peer's own disk, in the same commit as what it copied, so an old or empty disk has an old or empty place and
needs no special case. A place that the source does not recognise leads to a listing of every topic.

## Details that mattered

- Peers read only finished eras. Otherwise a peer could compare a topic, and miss its next change in the same era.
- The feed is a backstop. A gap in a live batch, a missing dependency or a witness's heads start a pull within 40 ms,
  on a separate queue, which is what puts busy boards first.
- When any peer falls silent or returns, a node asks all the others to end their eras at once.
- A group's epochs are fetched before its records, so that a returning relay's fence leaves out records that others
  took after a removal.

## Making it fast

Nobody had timed repair. `workloads/repair.toml` now does: a relay misses 30 s at 10,000 edits a second, on 300 busy boards
and 10,000 quiet ones, over the links of five regions. One node, one run each:

| | Time to hold everything |
|---|---|
| At first | Not done after 25 s, with the main thread full |
| Each topic listed once, pulls sized by bytes, one look at the disk for each claim in place of four | No better |
| Pulled runs stored in pieces of 32 records | 3.4 s, of which the first second is starting and dialling |

The middle step came from reading the code, and the last from a profile, which should have come first. Three quarters of the
time was SHA-256. Live batches wait while a gap is pulled, and the pull usually brings their records too. Each then asked the store for
the chain hash at its position, and the store found that by hashing from the start of the append: up to 2,700 records, for each
of thousands of entries.

The middle step is for long outages, which the lab cannot play:

- **A busy topic is in every era.** After an hour at the peak a node's feed has about seven million entries for 50,000 topics,
  and pages of 512 at one a round trip would take 40 minutes. The source now remembers which topics it has named during one
  catch-up, as long as each question continues from its last answer. Pages are eight times as large, and are put together over
  many turns. That brought a fault of its own: on an overloaded node a page took longer than its asker waited, and was begun again
  for ever. A page now ends after half a second.
- **A pull timed out after 4 s even while those ahead of it were arriving.** Below 1 MB/s the answers would be thrown away and
  asked for again without end. The wait now starts again with each earlier answer.
- **Four peers list the same topic.** Their claims went round the queue on every turn while one pull was under way. They now wait with that pull.

One topic is still pulled from one peer at a time, 512 KiB a round trip: about 18,000 small records a second.

| With that | Missed | Repaired in | Times as fast |
|---|---|---|---|
| One node, 10,000 edits a second | 30 s | 3.4 s | 8.8 |
| One node, 30,000 edits a second | 30 s | 7.9 s | 3.8 |
| 16 owners on separate machines, 120,000 edits a second, with snapshots | 50 s | 2.4 to 7.9 s | 6.3 for the slowest |

## After 0.2.0

[Catching up under load](catching-up-under-load.md) tells what changed. At e67c860, three runs each on 16 quiet processors, none void:

| One node a relay | Missed | Repaired in | Times as fast | Records a second |
|---|---|---|---|---|
| 10,000 edits a second | 30 s | 2.46, 2.42, 2.64 s | 12.2 (11.4 to 12.4) | 119,000 to 129,000 |
| 30,000 edits a second | 30 s | 6.16, 5.28, 4.85 s | 5.7 (4.9 to 6.2) | 159,000 to 199,000 |

The times include starting the process and dialling. A longer outage spreads that cost: on a busy machine, 300 s at 10,000 edits
a second took 11.9 s, which is 25 times as fast.

An hour at the peak is 1.44 billion records, or about 290 GB.
With 32 nodes a relay, each misses 45 million records in that hour. At the slowest rate above it needs 6.3 minutes, and the relay's
links must carry 6 Gbit/s. That is an extrapolation: nothing longer than five minutes was played, and the peers' files were in memory.
