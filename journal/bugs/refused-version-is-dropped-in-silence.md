# A named version that a quota refused was dropped in silence

**Found by** a model tester of 0.8.0. A user's monthly allowance was spent. `board save-version` printed an id and exited with 3, and a later `sync` with 0, but the version existed nowhere.

**Cause.** The device gave the version up, and noted that only in memory. It told the caller only once the edits that end the version were saved, and those waited behind the same quota. An app that closed before a full group's refusal lost it likewise.

**Fix.** The caller is told at once. Until it has been, the device keeps the version's content as refused work, which outlasts restarts, is reported, and is given under the version's id.

**Cost.** An app that never waits for such a version now has refused work to discard.

**Tests.** `crates/sim/tests/edits/versions/over_quota.rs`.
