# A rebuilt relay of one node unblocked everyone

**Found by** a model tester of the operator's tools.

**How it showed.** All five operators had blocked a user. One relay's only machine was lost and rebuilt by the manual. Its list was empty, nothing said so, and the user saved edits through that relay.

**Cause.** The list was a file in each node's folder, and was copied only between the nodes of one relay.

**Fix.** `block` and `unblock` also keep the merged list beside the operator's keys, which an operator must keep anyway, and `init-node` starts a new node with it. Lists merge by the later ruling, so an old copy cannot undo an `unblock` that any node has.

**Not chosen.** Other relays could keep the list, but they would learn whom this operator blocks.

**What is left.** Blocks that were made with 0.8 reach the copy only with the next `block` or `unblock`. If the folder of the keys cannot be written, the command says so and still succeeds, as scripts of 0.8 expect.

**Test.** `a_relay_whose_only_node_is_rebuilt_still_blocks_its_users`, in `crates/tessellate/tests/end_to_end/fleet.rs`.
