# A node panicked when it could not write its log

**Found by** a model tester of 6dba9c2, who followed up earlier reports.

**How it showed.** With a closed pipe or a full disk behind standard error, the node exited with 101 at its next line.

**Cause.** `tracing_subscriber` reports a failed write with `eprintln!`, which panics if standard error is what failed.

**Fix.** That report is turned off, in the node and in the device's commands.

**Test.** `a_node_goes_on_when_its_log_cannot_be_written`.
