# A leave that no epoch decided was called committed

**Found by** a model tester of 230106d0.

**How it showed.** A user asked to leave while offline, and was removed and added again. The leave resolved, and the user was a member.

**Cause.** Any epoch without the user ended a leave as committed.

**Fix.** Only the epoch that commits a leave does so, also for repeats of it. Otherwise it is refused like any change of a device that has lost its seat.

**Tests.** `a_leave_that_a_removal_and_an_add_have_overtaken_is_refused`.

**Cost.** A leave that a removal overtakes is refused as `not-member`, though the user is out.
