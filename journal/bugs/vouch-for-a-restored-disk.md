# A vouch for a restored disk could fork a group, and a failed start used a vouch up

**Found by** a model tester, by reading.

**How it showed.** A lost relay would recover from the old disk and two relays that had not voted. A node that could not listen had forgotten its vouch at the next start.

**Cause.** A vouch made a disk intact. Its files were removed when they were read.

**Fix.** A vouch counts only beside [what every other disk has](../gathering-votes.md#the-second-design). The store's first sync removes its files.

**Test.** `a_vouch_for_a_restored_disk_lets_nobody_recover_without_the_vote` and `an_operator_can_vouch_for_a_disk_that_its_node_has_disowned`.

**Cost.** A vouch waits for all five relays.
