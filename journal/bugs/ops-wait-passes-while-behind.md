# `status --wait` passed before a restarted node had fetched anything

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** Three relays came back after 30 attachments were saved on the other two. `status --wait` passed with 0 of 526 records fetched. Two moves, one after the other and each checked, then left 29 attachments on no relay.

**Cause.** "Repaired" meant only that a node had made up for its own disk's losses, so it held from the first turn after a clean restart. It was also content with three peers of four, though two make an edit saved.

**Fix.** A node is *level* when it has, from each of its peers, all that the peer held when the two last came into touch. That covers restarts, pauses and partitions with one rule. Heartbeats carry it, and `status` and `--ask` use it. The metric `tessellate_repaired` waits only for the peers in reach, since alerts rely on it while a relay is down. The [handover](ops-k2-three-moves.md) separately keeps the data when a check is skipped.

**Test.** `status_waits_for_what_a_restarted_node_has_missed`, and `a_saved_edit_outlives_moves_at_the_only_two_relays_that_have_it` in the simulator.

The first idea was to make "repaired" itself need all four. But a node gives no witness until it is repaired, so one dead or lying relay would then silence every node that reboots. The two notions stay apart. The cost is one byte in a heartbeat.
