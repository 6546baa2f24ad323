# A shard that moved back during its handover never voted again

**Found by** a model tester of 230106d0.

**How it showed.** Three relays gave a shard to a paused node and took it back. The group stopped for good, while all ten nodes said that they were ready.

**Cause.** An heir took votes only from the last owner, and that one had never had them.

**Still open.** Two designs for [gathering the votes](../gathering-votes.md) forked groups, and were undone. The commands refuse a map during a move without `--unchecked`, and the owner reports that it cannot vote. Operators then have to vouch.

**Test.** `no_short_sequence_of_maps_makes_relays_forget_their_votes` and the two `shards_keep_their_votes_on_a_way_through` tests are expected to fail.
