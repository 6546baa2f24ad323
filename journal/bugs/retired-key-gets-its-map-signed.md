# A node signed a retired key's map with the new key

**Found by** a model tester, on the real programs. No release had it.

**How it showed.** A node slept through a rotation, and first heard of a map that the retired key had signed since. The federation took that map, and a healthy node exited, in 2 of 2 runs.

**Cause.** A node that learned of a rotation signed any higher map of the old key again. It cannot tell when that was signed, or by whom.

**Fix.** That is undone.

**Test.** `a_node_signs_no_map_of_a_retired_key_with_the_new_one`.

**Cost.** [A rotation could take a map back](rotation-takes-the-map-back.md) again, until that was fixed in another way.
