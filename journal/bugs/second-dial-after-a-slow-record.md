# A device dialled a second relay just as a slow record had arrived

**Found by** `a_command_moves_bulk_once_on_one_connection`, which failed in one run of the whole suite, and then in 6 of 64 runs by itself.

**How it showed.** A backlog went up a line of 64 kbit/s, and the command opened two connections in place of one. Nothing was lost or sent twice.

**Cause.** We first suspected the new pings after a failover. A trace showed the dial 25 to 50 ms before the last receipt. That record had been on its way for 1.5 s, which explains the missing receipt only while the relay has yet to take it.
The device looks every 2 s, and now and then it looked between the relay's taking the record and the receipt.

**Fix.** A slow upload explains the delay for one more second, as a refusal does. A liar gains nothing, since it could already withhold its word that it has taken the record, and the hold has its own limit.

**Test.** That test, unchanged. It has no script in the simulator.
