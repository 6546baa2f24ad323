# Clearing a board filled the disk, and the device no longer opened

**Found by** a model tester, before [shredding](cleared-board-stays-on-disk.md) was released.

**How it showed.** A Node.js store of 80 MB lay on a file system with 5, 15 or 30 MB free. After one deletion with shredding, every write failed, and so did every later start until something else made room. Without shredding all three worked.
The first start with a store of 0.5.0 shreds too, so an upgrade alone would have done it.

**Cause.** The second round of compaction rewrites a whole level at once. When that runs out of room, LevelDB keeps the tables that it has begun, and needs room to open before it deletes them.

**Fix.** Shredding starts only if the disk could hold a second copy of the store and 8 MB more. Otherwise it stays owed, and the call rejects and says so. With that the same three stores go on working.
`replaceRecoveryKey` resolves all the same, since its new key works.

**A wrong guess.** Our first run failed before the clearing was even committed. That was LevelDB's own compaction after a fourth start, which wanted 13 MB. So a store with less room than that can stop in any release.

**Test.** "shredding waits for a start at which the disk has room for it" in `web/tests/node-store.test.ts`, with a made-up figure for the free space.
