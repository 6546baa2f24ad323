# A replaced machine took its relay's map back

**Found by** a model tester, on the real programs. No release had it.

**How it showed.** An operator replaced a dead machine after a rotation. The old one started again, and the new one exited, in 2 of 2 runs.

**Cause.** The old node [signed its map with the new key](retired-key-gets-its-map-signed.md), since its version was higher. Versions under two keys cannot be compared.

**Fix.** That is undone.

**Test.** `a_node_signs_no_map_of_a_retired_key_with_the_new_one` covers the cause.

**Cost.** [A rotation could take a map back](rotation-takes-the-map-back.md) again, until that was fixed in another way.
