# A drained node stopped before anyone had its map

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** `drain-node` on the drained node's own machine made it exit at once. No other node ever saw the map, so half the shards had no owner at that relay.

**Cause.** The node left in the turn in which it read the file.

**Fix.** It now stays as the [keeper](ops-k2-three-moves.md) until its heir answers under the same map, and its trunk brings the heir that map. A dropped gateway waits two seconds for its trunks.

**Test.** `a_drained_node_that_alone_has_the_map_passes_it_on`.
