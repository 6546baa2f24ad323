# Calling for a sync often kept it from ending

A model reviewer of 230106d0 called `sync_board` every 100 ms for 10 s in the simulator, and no sync ended.

**Cause.** Each call dropped the round under way. It also cleared the count of failed rounds, by which a device leaves a bad relay.

**Fix.** A call leaves alone a round that an earlier call awaits, and its own begins when that has ended or failed. `BoardStatus` counts the calls made and those answered, and each waiter watches for its own number. The count of failures lasts as long as the subscription.

**Test.** `calls_that_come_faster_than_a_sync_ends_are_each_answered_and_never_early`. It reads the new counts, so it was not run on the old code.

**Cost.** A call that overlaps another waits for up to one more round.
