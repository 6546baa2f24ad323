# A snapshot that was loaded twice held up a writer's edits

A model tester found it in a recorded load on real processes, while looking for faults in moves of shards. One writer's edits stayed unsaved for 70 s, in which it published the whole board about ten times.
The first guess was the moves. A run with no fault at all had a wait of 17 s, on a board that was synced again and again meanwhile. Both were debug builds on a loaded machine, with a snapshot every 60 records.

**Cause.** A device keeps the records that it has merged until a majority is known to hold them. When it loads a snapshot that covers such a record's place, it checks that the snapshot's stream has got past the record's `sequence`.
But loading a snapshot also raises that `sequence` to the snapshot's. So a second load, as after reopening the board, took the record for left out, and made it an orphan that no later snapshot could account for.
Own edits then waited for it, the device could leave a sound relay, and in the end it published the record again. For a large edit that means the whole board. Each reopening began the wait anew.

In two traced runs, 15 of the 19 times that a writer gave up waiting for witnesses were for such a record.

**Fix.** A snapshot whose stream is past a record's last edit has that record, whatever its `sequence` has become.

**Fixed later.** The other four were a removed writer's records, which stayed orphans although a snapshot covered them. Commit 15591468 mended that.

**Test.** `a_snapshot_that_is_loaded_twice_is_not_taken_to_lack_its_own_edits`
