# A board was never trimmed again after about 1,500 crashes of nodes

A model tester of release 0.5 found it on the real programs, with 1,700 kills.

**How it showed.** Relays refused every notice as too large, while writers went on uploading snapshots.

**Cause.** The notice named every log that the board had ever had, and is one record of at most 64 KiB.

**Fix.** Snapshots [retire logs](../retiring-logs.md).

**Test.** `crates/sim/tests/edits/trimmed/retiring.rs`. Two thirds of the seeds retire after one or three logs.
On the real programs, a board that had been through 1,700 kills under release 0.5 was trimmed within 90 s of the upgrade.
