# One failed write made a node miss a key rotation

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** A node's folder was full for six seconds. It kept the old keys afterwards, and stayed cut off from the rotated relay.

**Cause.** It gave up a verified charter if it could not store it.

**Fix.** It uses the charter at once, and tries the write again every second. Only a change that needs a restart waits for the write, since the new start would not know of it.

**Test.** `a_node_follows_a_rotation_that_it_cannot_store_yet`.
