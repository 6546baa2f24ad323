# The recovery key of a promoted admin had no seat

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A user was made an admin after losing its only device, or joined by an admin's link and lost the device at once. Its recovery key then waited for a member.

**Cause.** Only an add brought the key's package. Otherwise the seat was a chore of the user's own devices, which are the ones that get lost.

**Fix.** The seat is now a part of the promotion, and of the join, so neither ends without it. The promoter looks the user up once the role holds, and skips that if the key has a seat.
Asking for both in one epoch would be quicker, but a refused promotion would then leave a seat behind.

**Tests.** `a_promotion_seats_the_recovery_key_of_a_user_who_has_no_device_left` and `a_join_by_an_admins_link_ends_only_once_the_recovery_key_has_a_seat`.

**Cost.** A promotion takes a lookup and a second epoch before it ends. The new admin's device used to make that epoch, and may now race for it.
