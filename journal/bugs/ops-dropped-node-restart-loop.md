# A dropped node failed at every later start

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** It exited with 1, "has no node tokyo-1", so the example unit restarted it for ever.

**Cause.** Opening the folder took a missing entry for an error.

**Fix.** A node that has run before and is not in the map hands over any shards that it keeps, and exits with 0. It binds no port if it keeps none. One that has never run still fails, since its file or number is then wrong.

**Test.** `three_replaced_nodes_stay_until_their_heirs_have_their_shards`.
