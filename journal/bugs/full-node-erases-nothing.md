# A full node erases no lapsed group, and nothing from its bucket

**Open.** A model tester of 0.8.0 found it on the real programs, in 2 of 2 runs.

**How it showed.** Two relays fell below their reserves and missed one edit. A board was purged, two groups were deleted, and 40 days passed. The full relay with a bucket kept every object of all three.
The other kept a lapsed group's 40 MiB, which would have ended its lack of room. With room again, the bucket was emptied within 30 s.

**Cause.** A node that has turned a record away never counts as caught up. `tend_lapses` in `crates/relay/src/owner/retention/lapses.rs` waits for that. So do the calls to the bucket, which need only know that the node still owns the shard.
By reading, trims and the deletion of stray objects wait likewise.

**Fix and test.** There is neither yet. An operator can give the node room.
