# A map signed with a retired key locked its operator out

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** After a rotation that was applied to another operator's file, `add-node` signed with the old key and exited with 0. Nodes ignored the map, and every later command refused, because the ledger had a version that no file had.

**Cause.** `--ask` refused a file that was newer than the node's but not one with older keys, and the ledger did not say which key had signed.

**Fix.** `--ask` refuses a file of an earlier generation. The ledger names the key, and a retired key's map no longer counts. That also frees an operator whose lost key was replaced.

**Test.** `a_map_that_a_retired_key_signs_is_refused_or_at_least_locks_nobody_out`.

With `--unchecked` nothing can see that the file is old, so that map is still signed and ignored.
