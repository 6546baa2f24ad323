# In a quiet federation a change reached only the owners of the same shards

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** With two nodes at each relay and no devices, five nodes never heard of a rotation.

**Cause.** Charters travel on open trunks, and owners of different shards have none until a device's request needs one.

**Fix.** At its start, and whenever it learns something, a node calls the next three in its relay's map. Calling all would cost a large relay the square of its nodes.

**Test.** `a_rotation_reaches_the_owners_of_other_shards_in_a_quiet_federation`.
