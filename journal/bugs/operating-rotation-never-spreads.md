# A rotation never spread if its relay was down or out of touch when it was made

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** The relay came up under its new key, and it and the other four refused each other for good.

**Cause.** It could tell its peers only over trunks that were already open, for two seconds.

**Fix.** The handshake now [proves a later key](ops-all-keys-rotated-locks-out.md). The node with the newer keys sends its charter at the greeting, and the other takes no frames from it until they meet again.

**Test.** `a_rotation_spreads_from_a_node_that_was_down_when_it_was_made`.
