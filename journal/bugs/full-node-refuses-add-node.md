# A full node blocked its own remedy

**Fixed.** `add-node --ask` waited for the node that gives up shards to catch up. Below its reserve a node takes no edits, so it never does, and the refusal did not name the disk. A model tester found it.

What a move needs is that the other four relays hold the shards and can vote, and that is still checked. The new owner fetches from them whatever the full node lacks.
`status --wait` still fails on such a node, and now says why.

Test: `a_full_node_can_give_shards_to_a_new_one`.
