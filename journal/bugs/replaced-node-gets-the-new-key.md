# An old node that was given the newcomer's key went on as its twin

**Found by** a model tester, on the real programs.

**How it showed.** A relay was replaced under its own name, and its old nodes got the new file of keys. They started over and did not exit, although the new map had their numbers at other addresses.

**Cause.** A node took any new key that it held for a rotation, and knew itself only by its number.

**Fix.** The store notes at each start how many keys the seat has had, the map's version and the node's address. A rotation keeps the map, and only a later map moves a node. So a node refuses its store if a new key's map is no later and has its number elsewhere.
[We had rejected](../asking-for-the-newest-federation.md#a-relay-that-is-replaced-under-its-own-name) the map's version as the only sign, since a void map would then stop a whole relay. With the address, that takes a void map that has moved this very node.

**Test.** `so_does_one_that_is_given_the_key_of_a_newcomer_with_its_relays_name`.

**Cost.** One row. A node that is off until the newcomer has signed more maps than the old operator is not recognized. Nor is one that goes from release 0.6 straight to the new key.
