# The simulator remembers a gain of shards that was undone

**Open.** Seed 13019653 was the one failure among 30,000 fresh seeds at a956a4a.

**How it showed.** "r2.1 may have forgotten its votes, and signs as Incarnation … again."

**Cause, from the trace.** The node was killed with a sound disk. While it was down, one map gave it all shards, and the next left it only some of those that it had held all along. It started and voted under its old incarnation.
We first suspected the stale bequest that its former keeper sent for those shards. But the check fails because `maps.rs` set `has_gained` at the first map, and nothing clears that at the second. So the simulator expects of the node what it does of a lost disk.

We think that the node is right and the check wrong. Nobody else has reviewed that, so the check is unchanged.

**Test.** `a_node_that_gains_and_loses_shards_while_it_is_down_breaks_no_promise` is expected to fail. It is a bare seed, so any change of timing may end it.
