# A snapshot could carry forged waiting records

**Found by** a model tester of 6dba9c2, by reading. Nobody showed it on the real programs.

**Cause.** A snapshot carries the records that are read and not yet merged. The writer that confirms it compared only their keys, and a newcomer never checked their signatures.
An editor could so put other words under another member's name, for newcomers alone.

**Fix.** A snapshot is unusable unless each such record has its key's digest and a good signature. That costs one signature check for each.

**Made-up evidence.** A snapshot's fences and proofs come without their signatures, and extra ones were at first not noticed. With a removed writer and a lying relay, an editor could make that writer's later edits count for newcomers only.
The writer that confirms a snapshot now requires that it knows all of that evidence itself, and where each fenced head was found.

Carrying the signatures would have changed the format, and stored fences have none. We also thought of ignoring a fence that the confirming writer could prune. But pruning goes by a log's name and judging by its hashes,
so such a fence could still cover a liar's later story. The price of being strict is that a writer which has just pruned a fence declines one snapshot.

**Tests.** `a_snapshot_with_a_made_up_proof_is_never_confirmed` in `crates/sim/tests/edits/snapshots/taking.rs`, and `a_snapshot_cannot_carry_other_bytes_under_a_waiting_records_name` in `crates/device/src/board/replica/waiting.rs`.
