# A backup that was copied over a killed device's folder was ruined

**Found by** a model tester, as a lead. The real programs then showed it in 4 of the 12 homes that a kill had left with a log.

**How it showed.** A command was killed, and a backup was copied over its home. Every later command failed with "database disk image is malformed" or "a row is damaged".

**Cause.** A store that has closed has no write-ahead log, so the backup brought none, and the killed process's log stayed. SQLite checks a log only against itself, and applied its pages to the older database.

**Fix.** The store already counts its syncs in the database's header. A log begins only when the database has all earlier writes, so its first count is at most one ahead of the database's. A log that is further ahead is deleted before SQLite sees it (`crates/sdk/src/storage/stray_log.rs`).
If the file `synced` is ahead too, only the database was put back, and the store reports its missing writes as before.
Our first version still ruined 1 of 15, whose process was killed before its first sync, so that the log had no count. A store's first write now includes it.
A model tester then ruined 21 of 48 with a backup that was a single sync behind. A store that was written now advances its count by two as it closes.

| Other way | What was wrong |
|---|---|
| Take an empty `synced` for a sign that no log is wanted | That file is never synced, so a power cut can leave it empty beside a log that holds saved work. |
| Mark the database as closed | A crash in the last checkpoint could write the mark and not the rest. A safe order takes two more checkpoints for each command. |

**The second fix.** That missed a backup from another copy of the device which had synced as often, or more often. It also missed any backup beside a log that SQLite had begun again since the last sync.
Every commit now includes the count, and each opening advances it by a random step of up to a million. A log belongs to its database only if it has that one's count, or begins with the next.
So another copy passes only by a chance of about one in a million for each sync in the log.

**Tests.** `a_backup_that_is_copied_over_the_files_of_a_killed_process_opens_whole`, `so_does_a_backup_of_another_copy_or_one_beside_a_log_that_has_begun_again` and `the_log_of_a_killed_process_is_kept_whenever_it_began`, in `crates/sdk/src/storage/sqlite.rs`.

**Cost.** One more page of 4 KiB in the log for each commit, and four for each opening, with no further sync. After a kill, the log is read once more.
