# A join was reported as committed, and an earlier leave then undid it

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** A user asked to leave with nobody online, and then opened an invite link. The join succeeded at once. The leave was committed later.

**Cause.** A join ended as soon as the device had a seat, without a look at the wishes before it.

**Fix.** A join that follows a leave waits for it. The link is then tried, and refused, since a leave ends the group's links.

**Test.** `changes_behind_a_waiting_leave_wait_for_it_and_hold_up_no_sync`.

**Cost.** None.
