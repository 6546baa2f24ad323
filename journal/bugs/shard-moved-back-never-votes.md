# A shard that moved back during its handover never voted again

**Found by** a model tester of 230106d0.

**How it showed.** Three relays gave a shard to a paused node and took it back. The group stopped for good, while all ten nodes said that they were ready.

**Cause.** An heir took votes only from the last owner, and that one had never had them.

**Fix.** Owners [gather the votes](../gathering-votes.md) of all their relay's nodes, and those count only once all five relays have reported. A first attempt forked groups, and was undone.

**Test.** `no_short_sequence_of_maps_makes_relays_forget_their_votes`, the two `shards_keep_their_votes_on_a_way_through` tests, and `gathering.rs` beside them.

**Cost.** Such a shard waits for 3 s or more, and for every node of the relays that moved it. Each report of a recovery grows by about 100 bytes for each node that has ever shared its shards.
