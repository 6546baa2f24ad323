# `status --wait` passed before the heir had read its new map

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** Straight after `drain-node`, `status --wait` at the heir exited with 0 and showed its old shards.

**Cause.** The node polls its federation file, and the command did not compare the two.

**Fix.** The command waits until the node's edition is not behind the file's. A node that is about to restart for new shards reports that it is not ready. The comparison minds the generation, since a new operator numbers its maps afresh.

**Test.** `status_waits_for_an_heir_to_take_up_its_map_and_no_number_is_used_twice`.
