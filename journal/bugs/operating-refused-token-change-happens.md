# With an expired token, commands exited with 1 and took effect later

A model tester of 6dba9c2 found it while testing the operators' tools.

**How it showed.** `group create` and `invite join` reported a refusal, and went ahead at the next sync. A second `recover` ignored its new token.

**Cause.** Being turned away was always a failure, whatever the command had stored by then. `recover` resumed with the home's old file.

**Fix.** If a command has added to what waits on the device, being turned away gives exit code 3, with the id. `recover` takes the token that it is given.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `work_that_waits_for_a_new_token_exits_with_three`.

**Cost.** Nothing that we could measure.
