# `board set` dropped its edit while the relays refused the release

A model tester of 6dba9c2 found it while testing the operators' tools.

**How it showed.** A device that was upgraded before the relays exited with 1, and the edit never went out.

**Cause.** The refusal ended the command while it read the board, before the edit was made.

**Fix.** A refusal that may pass, which is any but a revocation, postpones the edit, and the command exits with 3.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `work_that_waits_for_a_new_token_exits_with_three`, which meets the same path with an expired token.

**Cost.** Nothing that we could measure.
