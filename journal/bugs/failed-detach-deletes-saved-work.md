# A detach that was given up deleted colleagues' saved work, and said nothing

**Fixed.** A model tester found this with the command line and five local nodes.

An admin's detach was interrupted while it copied a large file. Colleagues already listed the new group, and one saved an edit there. A second admin then detached the board, and the first one's device came back and deleted its group.
A detach that failed after its command had ended was reported nowhere, and the app did not list a waiting one after a reload.

**Cause.** Giving up was one unconditional deletion, and a move's failure was only in memory.

**Fix.** The device makes the others viewers, syncs the group, and deletes it only if it holds nothing that the old board lacks. Otherwise they get their roles back, and the refusal names the copy.
The device itself takes no edits there meanwhile, which the simulator's histories of teams found missing at first.
A detach is listed among the device's changes from the call on, and its outcome is stored there.

**Tests.** `a_detach_that_is_given_up_deletes_its_group_only_if_nobody_has_written_there`, and `an_admin_who_cannot_see_a_version_cannot_detach_and_finds_that_among_its_changes` for the list.

**Cost.** Giving up takes one more commit and two syncs. If the old board has been purged meanwhile, a copy with any content stays, since it is the only one.
