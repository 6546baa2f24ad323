# A member that was removed and added twice while away was told that it was none

Found by a model tester of 6dba9c2, in the part on operators' tools.

**How it showed.** With old epochs dropped between the two, the first `board show` failed as "not a member", and the second worked.

**Cause.** The device skipped to a checkpoint in which it had a new seat. That counts as a removal and a join, and the join forgot the sync that was waiting. At the second removal nothing was waiting, so the device did not look further.

**Fix.** Every way of taking a seat again keeps the sync going (`take_seat_again`). `client.sync()` also waits until the device has looked for its seat in each group that it was invited back to, which it used to leave to luck.

**Test.** `a_sync_that_skips_to_a_checkpoint_goes_on_past_a_second_removal`.

**Cost.** One round trip in the first `client.sync()` of a device with such a group.
