# An add waited for good in a full group, and a later leave behind it

A model tester found it after shares had begun to [wait without a limit](../presenting-snapshots.md).

**Causes.** A full group takes no deletion while its author's last snapshot is unconfirmed, and the add waited for that deletion. And the room for snapshots was three quotas, which is too little once an operator has lowered the quota far below a board's size.

**Fix.** A deletion that a share waits for gets the room that an attachment's removal has. Snapshots get at least twice what the group held when it was found full.
A board whose fold cannot succeed, or whose backlog outgrows that room, still waits. It fails closed, and a removal of the guest ends the wait.

**Tests.** `an_add_and_a_later_leave_go_on_in_a_group_that_is_full` and `a_board_is_shared_after_the_quota_is_lowered_to_a_tenth_of_its_size`.

**Later.** A model tester found that unconfirmed snapshots, which wait for an absent writer, had used up that room by the second add. Up to four quotas of a board's unconfirmed snapshots now do not count against an admin's urgent deletion, or its snapshot for a share.
So such a group can hold up to eight quotas in place of four. Freeing replaced proposals would have taken less disk, but a slow confirmer might then never have finished one.
The test is `adds_go_on_in_a_group_that_a_lone_writer_has_filled_with_what_it_keeps`.
