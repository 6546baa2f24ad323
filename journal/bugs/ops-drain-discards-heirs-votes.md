# A drain made the heir disown the votes of its own shards

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** With two relays short of the lower shards' votes, a third drained its *upper* shards onto the owner of the lower. That node restarted as `lost`, and the lower shards never voted again.

**Cause.** The driver called any gain a lost disk, although the acceptor already tracked which shards were intact.

**Fix.** The driver judges only the disk. The core notices a gain, recovers and repairs, and keeps the rest intact. `operator vouch` is the way back for a node that has already disowned its votes.

**Test.** `a_node_that_gains_shards_keeps_the_votes_of_those_that_it_had` in the simulator.
