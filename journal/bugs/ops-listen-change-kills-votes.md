# Changing a setting and changing it back made an intact disk look old

**Found by** a model tester of 6dba9c2, who tested the operators' tools.

**How it showed.** Three operators changed `listen.trunks` and later put it back. Each node logged that its store was an old copy, and no group could change again.

**Cause.** The proof's file is named after that address, so the node met a proof from two runs ago. Any proof from a run other than the last was taken to show an old disk.

**Fix.** The disk lists its runs, with the counter at which each ended. A proof of a sync on that list makes the start *unproven*, as after a reboot. For runs from before the list, a disk that was ahead of the proof counts too. `operator vouch` brings back a node that has already disowned its disk.

**Test.** `a_setting_that_is_changed_and_changed_back_does_not_make_a_disk_old`, `a_disk_has_outlived_only_the_proofs_of_its_own_syncs` and `an_operator_can_vouch_for_a_disk_that_its_node_has_disowned`.

Leaving the address out of the name would not help with `disk.memory` or another user, and would make copies of one federation on a machine share proofs. Comparing counters alone would take a backup of a long life for newer than the short life that followed a wipe. The list costs a row of about 20 bytes for each start.
