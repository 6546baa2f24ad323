# A backup of a failed detach deleted a group that users had shared since

**Found by** the simulator's [teams' histories](../teams-histories.md), in seed 2107.

**How it showed.** A detach failed and left its group, to which its admin then added colleagues. A backup from the middle of that detach was started, gave the detach up again, and deleted the group. Nobody had written there, or it would have stayed.

**Cause.** Only content counted as a sign that the group was in use.

**Fix.** The group also stays if it has a member whom the detach has not asked for.

**Cost.** A backup from before the detach added its members leaves an unfinished copy that it could have deleted. The refusal names it.

**Test.** `a_backup_of_a_failed_detach_does_not_delete_a_group_that_has_been_shared_since`.
