# A revoked device's leave lapsed unreported

**Found by** a model tester of 230106d0.

**How it showed.** A user asked to leave on an old laptop, and revoked that before any member came online. The user stayed a member, and was not told.

**Cause.** The leave is refused once its device has no seat, and only that device looked at the outcome.

**Fix.** The rule stays, since the leave may be a thief's. The user's other devices list the leave as refused.

**Tests.** `a_user_is_told_that_the_leave_of_a_device_which_it_revoked_has_lapsed`.

**Cost.** None.
