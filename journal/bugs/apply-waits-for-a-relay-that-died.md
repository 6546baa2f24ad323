# `apply` never ended if another relay died while a new node filled

**Found by** a model tester of 230106d0.

**How it showed.** The node had all 544 records, and said that 13 topics were left.

**Cause.** That number included what the dead peer had listed, and the command inferred from it whether the node had caught up.

**Fix.** The node itself says whether it has the records of all peers in reach, and counts only their backlogs.

**Test.** `what_a_dead_peer_had_listed_is_not_left_to_repair`.

**Cost.** None.
