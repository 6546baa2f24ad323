# A group could not be cleared if the user was out before its device had joined

**Found by** a model tester, on the real programs.

**How it showed.** A user was added and removed while its device was away. The device's edit was refused and discarded, and `group clear` still failed.

**Cause.** The device never had a seat, so it did not count the group as a former one.

**Fix.** A group can also be cleared once relays have denied its invitation. The invitation is kept, since an add may yet follow it. It costs nothing.

**Test.** `one_that_the_user_was_out_of_before_its_device_had_joined_can_be_cleared`.
