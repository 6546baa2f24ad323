# A shard that moved back during its handover never voted again

**Found by** a model tester of 230106d0.

**How it showed.** Three relays gave a shard to a paused node and took it back. The group stopped for good, while all ten nodes said that they were ready.

**Cause.** An heir took votes only from the last owner, and that one had never had them.

**Fix.** The owner [gathers them](../gathering-votes.md) from every node that has had the shard since a disk was last whole. Until then it reports that it cannot vote.

**Test.** `no_short_sequence_of_maps_makes_relays_forget_their_votes` plays 48 sequences with a killed or paused node, over a change that only the first owners know to be chosen.

**Cost.** One more row, and two messages within a relay. If a node in between is gone for good, or first ran after the shards had left it, the relay still counts as having lost a disk. `shards_keep_their_votes_on_a_way_through_nodes_that_had_never_run` is expected to fail.
