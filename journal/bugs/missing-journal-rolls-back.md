# Without its empty journal file, a node's index preferred old values

**Found by** a model tester of 0.5.0, who removed single files from a stopped node's store.

**How it showed.** The node started as current, said nothing and voted. Rows that it wrote read back with their old values once they had left memory. Only the next start called the store an old copy.

**Cause.** fjall 3.1.13 takes its sequence number from the tables only in the branch that replays an existing journal. Without one it counts from 0, and the higher number wins in a range or a compaction.
The store never writes a row through that journal, so the file is empty and looks like litter.

**Fix.** An empty journal is put back before fjall opens, and so is its lock file, whose loss made the node start over for nothing. Calling the loss damage would have been as safe, and would have cost a whole refill.

**The kind.** `crates/storage/tests/lost_files.rs` removes each file of a store, empties it, and replaces it by each of its earlier versions. The store must be set aside, or hold exactly the rows of the sync that its counter names,
and keep later writes across a restart. A counter that is behind makes the node recover. The journal was the only file that failed.
A lost heap file is noticed when a value in it is read, or by the background check, as a flipped bit is.

## Syncs on macOS

There `fsync` hands data to the drive, and only `fcntl(F_FULLFSYNC)` empties the drive's cache. This is from the libraries' sources. **Nothing here was run on a Mac, and no power was cut.**

| Who syncs | What it does | Change |
|---|---|---|
| Rust's `sync_data`: a node's store, and the SDK's sync of SQLite's log | `F_FULLFSYNC` | None |
| SQLite's checkpoints | `fsync`, unless `PRAGMA fullfsync` is on. The log is written over afterwards, so synced edits could be in neither file. | The pragma is on. |
| LevelDB 1.20, in `classic-level` 3 | `fdatasync` is defined as `fsync`, and no source file names `F_FULLFSYNC`. | After each commit the package syncs a file of its own, for which libuv uses `F_FULLFSYNC`. That flushes the whole drive. |

**What is left.** LevelDB deletes a log or a table after a plain `fsync` of what replaces it, on its own thread. A power cut before the next commit could keep the deletion and lose the replacement, if the drive reorders them.
The count of commits, or LevelDB itself, then reports damage. The package also flushes the drive after opening, shredding and closing, which leaves only the compactions that LevelDB starts by itself.
Closing that takes a newer LevelDB, and `classic-level` 3.0.0 is still the newest. Hard links could keep the old files until the next flush, but every start after a crash would then have to roll the manifest back. We did not put that on a platform that no test runs on.
No test can show the fault, since it takes a Mac and a drive that reorders writes.
