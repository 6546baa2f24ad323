# A newcomer read deleted content if the only other writer was removed during the add

**How it showed.** Once renewals were quicker, `a_guest_who_takes_a_members_place_gets_the_board_as_it_stands` failed in 18 of its 60 cases. Until then its proposals had come after the removal.

**The cause.** The proposal came while the second writer was suspended, so the relay had nobody to ask. After the removal the author could have confirmed it alone, but no epoch made the relay look again. The add went ahead after 3 s with no confirmed snapshot.

**The fix.** An epoch makes a relay consider each open board that has a new proposal. It also asks anew if the device that it had asked may no longer write.

**Tests.** That script, and `an_add_does_not_wait_for_a_confirmer_that_loses_its_right_to_write`, which fixes the order of the two.
