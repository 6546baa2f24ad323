# A node with an empty bucket said that it had caught up

**Found by** a model tester of 230106d0.

**How it showed.** Five operators changed buckets in turn, and each deleted the old one once `status --wait` had succeeded. Every bucket ended with 16 to 20 of 49 objects, and a saved attachment was gone.

**Cause.** Being level compared only the heads of logs, and a row stood for its object.

**Fix.** A node with rows is level only once an inventory has ended since its last start, repair or gain, and no object is in doubt. A read that finds an object lost starts a new inventory. A shard whose listing fails no longer holds up the later ones. [The design](../health-from-what-a-node-can-do.md) has the options.

**Test.** `operators_who_take_new_buckets_in_turn_lose_nothing`, with another fault in each turn.

**Cost.** A restart ends only after a listing of the node's objects. A move ends at least 10 s later at a node that has objects.
