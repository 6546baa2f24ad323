# A node with an empty blocklist misses a block

**How it showed.** By reading the code. A node was down during a block, and no sibling answered when it started. It served the user until a sibling happened to call it.

**Cause.** A node with an empty list made no calls after its start, to spare relays that never block anyone. But an empty list may be the one that is behind.

**Fix.** Every node compares its list with one sibling's every 5 s, which costs one handshake. Asking only until the first answer would not do, since that sibling may have been away too.

**Test.** `a_node_that_started_alone_with_no_blocklist_asks_again`
