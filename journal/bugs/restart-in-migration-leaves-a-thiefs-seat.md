# A restart during the upgrade's migration left a thief's unannounced seat

**Found by** a model that read the code behind a suspicion in [an earlier review](../reviewing-changed-tests.md).

**Cause.** After an upgrade, a node notes who has a seat in 64 groups on each tick, which takes over an hour for 1.5 million. A revocation that is carried meanwhile is repeated at the end.
The list of those to repeat was only in memory. A restart after the revocation's last round lost it.

**Fix.** The list is a table.

**Wrong turn.** We first kept the user in the table of planned rounds. That is at the node with the user's directory, but the node that must repeat is the one with the group.

**Test.** `it_is_also_found_if_nodes_restart_before_the_migration_has_reached_its_group`, in `crates/sim/tests/membership/seats.rs`. It was not run on real processes.
