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

## Nobody finished what one device had left

A leaver whose device stayed away, and a user whose remover was lost between the two commits, stayed in the follower for good. Someone who joined by a link never got in, since no admin's device took part.

Now each admin's device that enters a space's epoch with a departure or a join by a link passes that on too. It waits until 3 to 6 s after the epoch, so that it usually finds the work done, and then only reads the followers' rosters. The command line's `sync` waits for that.

The danger is an admin that was long away. A removed colleague may since have become a guest, and a joiner may have been removed from the follower alone.

| Option | Why not |
|---|---|
| The follower marks who has inherited a place | Every add would need a new field, and it says nothing of a joiner who was removed there. |
| Only the committer of the space's epoch passes it on | It may be an editor, or the lost device. |
| **The follower dates each user's last coming or going, and a later date there wins** | Chosen. It is one map in version 6 of the rules, which only followers fill. |

A tie counts as later, so that a script can remove a colleague and add it as a guest within a second. The dates are those of two committers, so a guest who is added within their clocks' difference can be removed once more.
A device's own add would pass for a guest's if the joiner has gone meanwhile, so it ignores the date of a user whom it has added.

## What is left

Release 0.9 [derives a follower's rights](../deriving-a-followers-rights.md), which ended a halfway demotion or add that nobody finished, a late device's removal of a guest, and an interrupted add's moment of membership.

Until an admin's device is online, a leaver whose own device stays away can read the follower. Only an admin may remove a user, and the follower's rules cannot see the space. `a_leaver_is_out_of_the_board_although_no_admin_is_online` is expected to fail.

Release 0.9 leaves these too. None has a test.

- A follower on version 6 goes by [estimated rights](../deriving-a-followers-rights.md#beside-release-08).
- A follower can have followers of its own. A change reaches them, but the first space's call waits only for its own followers, and hears of no failure further down.
- An admin who joins the space while a follower is deleted [gets failures](follower-misreports-changes.md).
- A title is in the space's index, and no later pass brings it over. So a renaming that was made offline stays on the old board.

## What held

- Detaches that were killed at three moments, repeated from backups, or made with no majority, all gave one group with the attachment and the version.
- So did one that crossed another admin's detach or a removal. One that crossed a purge left no group behind.
- Edits and attachments from offline devices and from a backup reached the new board.
- A guest got neither the space, the old board, a removed attachment, deleted content nor an earlier version.
- A removal reached the follower from a backup, without a majority at first, and after the old board's purge.
