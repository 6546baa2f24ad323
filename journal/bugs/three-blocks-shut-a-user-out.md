# Three operators' blocks shut a user out

**Found by** a model tester of 230106d0.

**How it showed.** Every command failed at once, although two relays would have served it.

**Cause.** The command line gave up once a majority had refused the device, for whatever reason.

**Fix.** A block is one operator's choice, so blocks end a command only once all five relays have refused.

**Test.** `a_user_whom_three_operators_block_is_served_by_the_other_two`.

**Cost.** With the other two down, the command waits for its timeout.
