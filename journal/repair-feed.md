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
