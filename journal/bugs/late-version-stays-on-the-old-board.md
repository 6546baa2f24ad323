# A version that is saved on a moved board can stay there

**Open. Found by** the simulator's [teams' histories](../teams-histories.md), in seeds 2067 and 2311.

**How it shows.** An editor saves a version on a detached board's old copy, and the new board never lists it. Its author is not told. The version stays on the old copy, whose purge is refused.

**Cause.** A version is for all who have joined a group by some epoch. A pass copies it only if some epoch of the new group includes the copier, and nobody to whom the version is closed in the space.
In 2311 a guest had joined the new group before the author. In 2067 a colleague had joined it with the author, and was then removed from the space and added again while keeping its seat in the new group.

**Why it is open.** Copying it anyway would show the guest what was deleted before its add. Another member who joined before the guest could copy it, but not for its author.
The colleague of 2067 once could see the version, but the space's roster keeps only each user's last joining. A fix needs versions whose readers are not given by one epoch, which is a new format, so none was tried.

**Tests.** `a_version_from_the_old_board_moves_although_a_guest_has_joined_the_new_one_before_its_author` and `so_does_one_although_a_colleague_is_added_to_the_space_again_before_it_has_moved` are expected to fail.
