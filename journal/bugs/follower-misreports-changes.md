# A space's changes failed or ended links for its detached boards' sake

**Fixed.** A model tester found these with the command line and five local nodes. Each came from copying a change in place of [deriving the follower's rights](../deriving-a-followers-rights.md).

| How it showed | Now | Test |
|---|---|---|
| While an owned follower was deleted, each change of the space took effect and exited with 1. | It is skipped, and catches up when it is brought back. | `a_deleted_board_fails_no_change_and_catches_up_when_it_is_brought_back` |
| A leave, or a removal that keeps links, ended all of the follower's links. | The device reads from the space's epoch what the departure did to links, and does the same. | `a_departure_ends_the_boards_links_as_it_ends_the_spaces` |
| A removal that was repeated for a follower worked, and was called refused. | It has the followers' outcome. | `a_repeated_removal_has_the_outcome_that_it_had_in_the_new_group` |

**Cost.** In a space that has followers, removing a user who has lately gone succeeds, where it failed. An admin whose device has skipped the epoch of a departure ends all links.
An admin who joins the space while a follower is deleted has no seat there, so its changes still report that they may not hold there.
