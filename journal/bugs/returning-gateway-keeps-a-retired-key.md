# A gateway that returned kept a retired key

**Found by** a model tester of 230106d0.

**How it showed.** It had been off while its relay replaced its owner and rotated its key. A minute later it knew of neither, and said that it was ready.

**Cause.** Nobody dials a gateway, and it called only the siblings in its old map.

**Fix.** A node with no shards and no trunk calls a node of any relay every two seconds, and their greeting brings the newest charter.

**Test.** `a_gateway_whose_siblings_are_gone_learns_of_a_rotation_from_other_relays`.

**Cost.** An idle gateway makes a handshake whenever its last trunk has closed.
