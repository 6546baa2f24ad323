# `apply` waited without end for a new owner whose disk was full

**Found by** a model, when it [designed the command](../one-command-for-a-relay.md).

**How it showed.** The move stood still, and the command said only that shards had yet to move.

**Cause.** A full node asks for no further step, and nothing ended the wait.

**Fix.** `apply` exits with 1, and names the node and both ways out.

**Test.** `a_move_to_a_node_whose_disk_fills_ends_with_the_way_out`.

**Cost.** After freeing space, the operator runs the command again.
