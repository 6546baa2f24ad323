# A drained node's number was used again, and the old machine came back as a twin

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** After `drain-node --number 1` and `add-node`, two processes ran as tokyo-1 and displaced each other's trunks.

**Cause.** A new node got the highest current number plus one.

**Fix.** `operator.keys.signed` records the highest number that has been in a map. The old machine then finds itself dropped.

**Test.** `status_waits_for_an_heir_to_take_up_its_map_and_no_number_is_used_twice`.

The record begins with the first map that this release signs, so a number that an earlier release dropped can still be given out once.
