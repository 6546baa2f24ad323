# A nearly full disk stopped a device in Node.js

**Found by** us, while testing [shredding on a small disk](shredding-fills-the-disk.md).

**How it showed.** With 9 MB free and a store of 12 MB, every write failed, and so did every later start.

**Cause.** One of LevelDB's own compactions took all the room and failed. LevelDB then refuses writes, and deletes the unfinished tables only after a start, which needs room itself.

**Fix.** A write that fails for lack of room opens the database again, and is tried once more. A start that fails so deletes the tables that the manifest does not name, and is tried once more too.
It has had the lock by then, so those tables are no other process's work. The gate is opened first, and keeps 64 KiB of ballast for that.

**Test.** "a store goes on, and opens again, on a disk that has no room for its compactions" in `web/tests/node-store.test.ts`. It is skipped where a user may not mount a `tmpfs`.

**Cost.** None with room. Without it LevelDB tries its compaction after each start, so writes are slow and other programs find the disk full. A start still needs room for a table of the last log.
