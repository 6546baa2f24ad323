# The simulator remembered a gain of shards that was undone

Seed 13019653 was the one failure among 30,000 fresh seeds at a956a4a.

**How it showed.** "r2.1 may have forgotten its votes, and signs as Incarnation … again."

**Cause.** The node was killed with a sound disk. While it was down, one map gave it all shards, and the next left it only some of those that it had held all along. It started and voted under its old incarnation, which is right.
We first suspected the stale bequest that its former keeper sent for those shards. But the check failed because the simulator set a flag at the first map, and nothing cleared it at the second. So it expected of the node what it does of a lost disk.

**Fix.** The simulator keeps the shards that a node has had in every map since its last sync. A node owes a new incarnation if it starts with any other. So one that loses a shard and gets it back while it is down still owes one.

**Test.** `a_node_that_gains_and_loses_shards_while_it_is_down_votes_as_before` scripts it, and fails with the old flag. It replaces the bare seed.

**Review.** A model tester who did not write the change found it right. The two rules differ only for a gain that is undone before the node starts, and what a node owes from any start stays owed.
The script fails with the old flag. With a node that takes no new incarnation for gained shards, the check still fails three scripts of `moves.rs`. With one that overlooks shards which were away and came back, it fails one.
