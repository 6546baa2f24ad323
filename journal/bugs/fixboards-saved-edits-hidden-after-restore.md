# After all five relays were restored, a writer's new edits were saved and nobody saw them

**Found by** a model tester of the fix in [ops-k5-restore-all-five](ops-k5-restore-all-five.md), at 4be3554.

**How it showed.** After the backups Ann saved `first`, Bob reloaded, and Ann saved `second`. All five relays were then restored. Ann got no `reset`, and her next edit was `saved`, but a synced third member
lacked it on 23 of 24 boards.

**Cause.** An echo is an own edit that has come back from the relays. `Echoes` kept only the highest end of any echo. Bob had confirmed `first`, so he handed in only `second`, whose echo told Ann that nothing
was lost. Her stream had a hole at `first` for good, and all her later edits waited behind it.

**Fix.** Echoes count only up to the first gap (`board/echoes.rs`). Ann then notices the loss, and publishes her board again in a new stream.

The tester suggested raising the count only from an echo that starts at or below it. That alone would forget an echo that is confirmed before its predecessor, as can happen when they are in different logs.
The confirmed part is not read again after a restart, so the device would report a loss where there is none. The ranges beyond a gap are therefore stored with the count, and joined where they touch.
Own records that a snapshot holds as waiting now count too, since they are never read either and a later echo no longer covers for them. That case comes from reading the code, and has no test of its own.

**Tests.** `an_author_notices_a_lost_edit_although_a_later_one_comes_back` in `crates/sim/tests/edits/synced.rs`. Without the fix, the simulator's check stops it because the viewer is synced without the edit saved after the restore.
Its first draft gave the edits 500 ms to leave the outbox, which was too short, so it now waits for that. The unit test in `echoes.rs` compares every series of four ranges over five edits with a bit set, and encodes
and decodes the counts after each step. No scripted test restarts a whole device while it has such a gap.

**Cost.** The row grows by one byte for each stream and two numbers for each gap. Its format changed, and no release has stored it.
