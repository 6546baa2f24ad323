# No command could keep a node whose successor was lost

**Found by** a model tester of 230106d0.

**How it showed.** After `replace-node` with a machine that never came up, `apply --gone 1` refused to list node 0.

**Cause.** Every change began from the map after the plan, which had dropped node 0. Signing from there would also have sent every shard through the lost node.

**Fix.** If the next move's heir is gone and its giver answers, `apply` first signs a map that calls the plan off. Only the giver signs steps, and only at the heir's request, so the plan cannot go on meanwhile.
The other commands now ask the nodes, and without `--unchecked` refuse to sign during a move or from an old file.

**Test.** `a_node_keeps_its_shards_and_votes_if_its_successor_never_starts`.

**Cost.** Those commands wait a few seconds for nodes that are silent.
