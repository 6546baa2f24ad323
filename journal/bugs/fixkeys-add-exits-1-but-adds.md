# `group add` said that a user was not added who was

**Found by** a model tester of the fixes for keys. It shows on 0.4.0 too.

**How it showed.** The group's roster still held a thief's revocation of the user's laptop. `group add` exited with 1 and said "1 of 1 users were not added", yet the user was an editor.

**Cause.** An add's outcome lists both the users who were not added and those of whom one device got no seat. The command counted both as not added.

**Fix.** The command counts only those who are no members, and says of the others that one device has no seat. Apps still get one list, and can tell the two apart by the members. We first reworded the reason for them too, and took that back, since programs compare it.

**Test.** `a_user_with_a_device_that_gets_no_seat_is_reported_as_added`, in `crates/tessellate/tests/end_to_end/devices.rs`.
