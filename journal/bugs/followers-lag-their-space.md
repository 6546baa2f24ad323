# Detached boards lagged behind their space's members

**Partly fixed.** A model tester found these with the command line and five local nodes. A *follower* is the group of a board that was [detached](../detaching-boards.md#following) with `inherit`.

## A removed user was added afterwards

One admin's `group add` was killed after the space had committed it. A second admin removed the user, which succeeded, since the follower did not list it. The first admin's next `sync` then added the user to the follower, for good. That happened after three of the four kills that came that late.

The device had stored the role to pass on, and never looked at the space again. It now has a majority confirm the space's roster before it visits the followers, and again afterwards, and visits them anew if a role has changed. A device that is out of the space passes on only removals.
That costs two round trips for each change of a space that has followers. `an_add_that_goes_on_after_a_removal_leaves_the_user_out_of_the_new_group` shows it.

## An offboarding ended too early

A space got its owner after a board was detached, so the owner did not own the follower. `offboard` exited with 0 while the user was still in the follower, and only the owner's next command took it out.
An offboarding's removals belong to no change, so nothing waited for the follower. Each open offboarding of that user now does. `nor_is_an_offboarding_by_an_owner_who_came_after_the_move` shows it.

## An add that had failed there exited with 0

The command line said that one of the user's devices had no seat. It now says that the user was added only in part, and exits with 1. `an_add_that_does_not_reach_a_detached_board_fails_and_names_it` shows it.

## What is left

All of these come from leaving the work to the one device that has changed the space.

| Case | Test that is expected to fail |
|---|---|
| `group leave` says that it takes effect "even if you stop now". The space then drops the user, and the follower keeps it until its device has synced, which a short command may not wait for. A leaver with changed code stays for good. | `a_leaver_whose_device_stays_away_is_out_of_the_new_group` |
| A remover's device is lost between the two commits. Nobody is told that the follower still has the user. | `so_is_a_user_whose_remover_is_lost_halfway` |
| The interrupted add had already been asked for in the follower. It commits, and only the second look at the space undoes it. The Welcome has given the user the keys by then. | `nor_does_one_that_was_already_asked_for_there_seat_it_for_a_moment` |
| No admin's device takes part in a join by a link. | `someone_who_joins_the_space_by_a_link_gets_its_detached_boards` |

If a follower's roster marked the members who have inherited their place, any admin's device could compare the two rosters, which would mend all but the third. That one needs a removal to leave a record in a follower that does not list the user, so that an earlier add is superseded.

## What held

- Detaches that were killed at three moments, repeated from backups, or made with no majority, all gave one group with the attachment and the version.
- So did one that crossed another admin's detach or a removal. One that crossed a purge left no group behind.
- Edits and attachments from offline devices and from a backup reached the new board.
- A guest got neither the space, the old board, a removed attachment, deleted content nor an earlier version.
- A removal reached the follower from a backup, without a majority at first, and after the old board's purge.
