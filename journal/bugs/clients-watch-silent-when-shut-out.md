# `board watch` showed an old board once the relays refused the device

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After its token had expired and it had to connect again, it went on running and said nothing.

**Cause.** Only the waits with a deadline looked at refusals.

**Fix.** The whole command ends with exit code 1 when three relays refuse the device.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `work_that_waits_for_a_new_token_exits_with_three` covers a refusal at the start. No test lets a token expire while it runs.

**Cost.** Nothing that we could measure.
