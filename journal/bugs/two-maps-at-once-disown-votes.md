# A node that gains shards after missing a map disowns all its votes (open)

**Found by** a model, while it built the [handover](ops-k2-three-moves.md).

**How it shows.** An operator signs two maps, and a node that gains shards in the second never sees the first. That takes `--unchecked`, or a node that is down for both. The node then recovers as on an empty disk, and takes no keeper's votes. That is safe, but if three relays do it for one shard at once, its groups cannot change until an operator vouches for a disk. No record is lost.

**Cause.** A map says only when a node last gained shards. In the map that it missed, another node may have voted for any of them.

**What was considered.** Such a node would have announced an incarnation at three relays, so the peers could be asked. But a ledger drops an announcement once a higher one covers its shards, which the asker's own does. Keeping one for every node that a relay has ever had would mend that. It changes the model-checked rules and their bound of 1,024 announcements, and was not tried.

**Test.** `a_node_that_gains_shards_after_missing_a_map_keeps_the_votes_of_those_that_it_had`, marked as expected to fail.

**The old owner's side.** A model tester of the handover showed the same gap there. A node that sees two maps at once withholds its votes, even for shards that moved only once. It needs two `--unchecked` commands in a row. In a like case, vouching at the old owners brought the shards back.
