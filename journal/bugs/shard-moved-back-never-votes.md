# A shard that moved back during its handover never voted again

**Found by** a model tester of 230106d0.

**How it showed.** Three relays gave a shard to a paused node and took it back. The group stopped for good, while all ten nodes said that they were ready.

**Cause.** An heir took votes only from the last owner, and that one had never had them.

**Fix, where the old owner answers.** In the tester's case the shard had never left. The second map only *counted* it as moved, since a further map finishes the plan before it, and the operator's file cannot show how far that has got.
Only the next move's giver signs a step, so it knows. An unchecked command now signs a map that plans anew from where the giver stands, and the giver takes that only if it still stands there. Otherwise the map is forgotten and signed again.
No rule about votes changed. We rejected having the giver promise to hold still, which a restart would forget, and having it sign the call-off, which an operator's stale file would collide with.
`a_shard_that_is_taken_back_from_a_paused_node_keeps_its_votes` plays the case on real processes.

**Still open, where it does not.** Two designs for [gathering the votes](../gathering-votes.md) forked groups, and were undone. The commands refuse a map during a move without `--unchecked`, and the owner reports that it cannot vote. Operators then have to vouch.

**Test.** `no_short_sequence_of_maps_makes_relays_forget_their_votes` and the two `shards_keep_their_votes_on_a_way_through` tests are expected to fail.
