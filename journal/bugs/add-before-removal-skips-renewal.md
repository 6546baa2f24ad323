# A guest who was added just before a removal got deleted text

A model tester deleted a text, added a guest, and at once removed another member. The guest's store held the text in all 20 runs.

**Cause.** Any later removal ended the wait for the [renewal](../renewing-snapshots.md), although only a link, or an add of the same user, has to come before it.

**Fix.** An add goes on waiting while another user is removed, and that removal goes first. The user's own removal follows its earlier changes anyway, so it ends no wait.
The removal of the device that has yet to sign still ends it. The tests are `a_guest_who_takes_a_members_place_gets_the_board_as_it_stands`
and `an_admin_that_hands_its_board_over_and_leaves_gives_it_as_it_stands`.

**Later.** An add that had to go ahead of a removal was signed at once if its device knew of no deletion, although it might not have read one. It is now refused, unless that removal takes it back.
The test is `an_add_that_its_admins_leave_overtakes_gives_away_no_unread_deletion`.

**Later still.** One that the removal took back was still signed, so its newcomer was a member for a moment, without a renewal. Every overtaken add or link is now refused.
The test is `a_link_that_a_removal_is_to_end_lets_nobody_in_for_a_moment`.
