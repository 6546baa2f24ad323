# A drained node's number was used again, and the old machine came back as a twin

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** After `drain-node --number 1` and `add-node`, two processes ran as tokyo-1 and displaced each other's trunks.

**Cause.** A new node got the highest current number plus one.

**Fix.** `operator.keys.signed` records the highest number that has been in a map. The old machine then finds itself dropped.

**Test.** `status_waits_for_an_heir_to_take_up_its_map_and_no_number_is_used_twice`.

Release 0.4 kept no such record, and a second model tester got a twin by draining before the upgrade and adding after it. Without a record, the next number now skips one for each map after the first, since each may have dropped a node.
`a_number_that_release_0_4_dropped_is_not_used_again` shows that.
