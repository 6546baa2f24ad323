# With two relays, each start of a device stored others' edits again

**Found by** a model tester of 56be720, who recorded clients' requests under faults.

**How it showed.** Three relays were down, Alice saved 2 MB of edits, and Bob then saved one. Each later command of Bob's, on any group, made the relays store Alice's records again.

**Cause.** Bob's edit waited for a third receipt, and a pass over the outbox begins with the records that it may build on. An open board hands in only those that the relay lacks. A closed one handed in all,
and the relay had forgotten them 25 s after their last use.

**Fix.** The outbox remembers the relay's heads of a closed board for the session, and hands in only what lies beyond them. That goes by the logs' names, which a liar can abuse.
It then costs only time, since the edit is not called saved before the opened board has checked what it builds on by hash.

**Test.** `a_start_hands_in_nothing_of_a_closed_board_that_the_relay_holds` in `crates/sim/tests/edits/written_twice.rs`. The fix costs nothing.
