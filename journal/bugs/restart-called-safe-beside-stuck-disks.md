# A restart was called safe beside two stuck disks

**Found by** a model tester of 230106d0.

**How it showed.** Two nodes had waited 45 s for a sync and passed for ready. A third operator was told that a restart was safe, and it stopped all changes.

**Cause.** `can_vote` said only that a recovery had once found three peers.

**Fix.** A node reports that it cannot vote, also to its peers, while a sync has taken 5 s or its recovery has lacked three answers for 3 s. An idle node makes a write every 2 s, so that it finds out.

**Test.** `a_node_whose_disk_is_stuck_counts_as_no_voter_until_it_syncs_again` and `no_restart_is_safe_beside_an_idle_node_whose_disk_is_stuck`.

**Cost.** An idle node syncs every 2 s. A stuck disk goes unreported for up to 7 s.
