# In Node.js, a backup that was copied over its folder never opened

**Found by** a model tester of 290c7358.

**How it showed.** A device ran three times after its backup was made. After `cp -a backup/. folder`, every `open()` rejected with "some of its writes are missing".

**Cause.** The backup's `CURRENT` names its old manifest, and LevelDB applies every log with a higher number to that, with whatever gap lies between. [The same fault](backup-over-a-killed-home.md) had been mended only for SQLite.

**Fix.** Before LevelDB opens, `level-db-files.ts` compares the sequence numbers of the manifest and the logs. A log that does not follow is deleted, but only if a later manifest is there too, so that damage is still reported.
File numbers alone would not do, since a crash during a start also leaves a later manifest, beside logs that count. A log that follows without a gap is kept, and the device is then in its later state.

**Test.** "a backup that is copied over a later state of its folder opens as it was" in `web/tests/node-store.test.ts`.

**Cost.** A start reads the manifest twice.

**A backup of a running device** that is copied back before the next start has no later manifest beside it. But it brings its own file `last-commit`, which then lacks even the commit before the stray log's first. Damage leaves that file current, so this now counts as the second sign.

**The first fix could delete a live log,** as a model tester suspected. LevelDB keeps a later manifest, so that sign stayed after a restore. Two sound states then looked like a gap:

| State | Change |
|---|---|
| The first log is empty, and a compaction has noted a sequence number from the second in the manifest. | A log may begin before that number. |
| A power cut has taken an unsynced write from the end of the first log. | Every write is synced. |

Later manifests are now also deleted once the store has opened. The two tests after the one above show the backup and the first state.
