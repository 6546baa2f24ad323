# A snapshot could carry forged waiting records

**Found by** a model tester of 6dba9c2, by reading. Nobody showed it on the real programs.

**Cause.** A snapshot carries the records that are read and not yet merged. The writer that confirms it compared only their keys, and a newcomer never checked their signatures.
An editor could so put other words under another member's name, for newcomers alone.

**Fix.** A snapshot is unusable unless each such record has its key's digest and a good signature. That costs one signature check for each.

**What is left.** A snapshot's fences and proofs come without their signatures, and extra ones are not noticed. With a removed writer and a lying relay, an editor could make that writer's later edits count for newcomers only.

**Test.** `a_snapshot_cannot_carry_other_bytes_under_a_waiting_records_name` in `crates/device/src/board/replica/waiting.rs`.
