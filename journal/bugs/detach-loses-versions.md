# A detach lost versions, or closed them to their authors

**Fixed.** A model tester found both with the command line and five local nodes.

An admin who had joined after a version was made detached the board with exit 0, and the version stayed behind for the purge to erase. When the founder detached it, every version from before the space's last joiner was open to the founder alone.

**Cause.** A version is for those who have joined by its epoch. All members joined the new group in one epoch, so a copy could only be for all of them or for the detacher.

**Fix.** Members are added in batches, those who see the most versions first. A copy gets the last epoch before the first member joined who must not see it, which is one rule for the first pass and for later ones.
A detach is refused if any member sees a version that the detacher does not, since the founder of the new group would see everything there.

**Tests.** `each_member_keeps_the_versions_that_it_could_see_and_gets_no_others` and `an_admin_who_cannot_see_a_version_cannot_detach_and_finds_that_among_its_changes`.

**Cost.** A detach takes one commit for each batch. A later admin cannot detach a board that has earlier versions, even automatic ones, until a senior admin opens or deletes them.
A version that is made offline after the batches were chosen can be closed to some who saw it, until an admin opens it.

**Later.** The simulator's histories of teams found a colleague who was removed from the space and added again during the detach. It then closed the versions to its whole batch. Such a member is now taken out of the new group and added later.
`a_version_moves_for_its_author_although_a_colleague_is_added_again_during_the_detach` shows it.
