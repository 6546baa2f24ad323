# A cleared board stayed in the device's files

**Found by** a model tester of 0.5.0.

**How it showed.** In Node.js, after `board.clear()` and `close()`, the title and the body were in LevelDB's files in plain text, also after a restart.
The same held for SQLite's log while a Rust client stayed open, and for Chromium's files even after `signOut()`.

**Cause.** Each store only appends a deletion. The recovery key had a [cure of its own](client-recovery-key-stays-in-node-store.md), for one range of keys in one store.

**Fix.** The core calls `Store::shred` after a batch by which the user erases something. That replaces the special case of the key. A store notes the debt in the same commit, so that the next start pays it after a crash.

| Store | Shredding |
|---|---|
| SQLite | `secure_delete` was on already. The log is now copied to the database and truncated, also at every start. |
| LevelDB | Two compactions of everything, since older versions of the rows lie under keys that are long gone. An open iterator keeps what it can see, so it waits for earlier reads, and ends with an empty compaction that deletes the tables which later reads have held. A store of an earlier release gets this once. |
| IndexedDB | The rows are [copied to a new database](../shredding-in-a-browser.md). |

## What a page can do to Chromium's files

Chromium 156 keeps all of a site's databases in one LevelDB. We wrote marked values, erased them in several ways, and searched the profile. These are the files that still had the mark:

| What the page did | Up to 0.3 MB stored | 12 MB | 90 MB |
|---|---|---|---|
| Cleared the object store | 1 | | |
| Deleted the database | 1 | | |
| Wrote 10 MB of other values afterwards | 1 | | |
| Made and deleted a scratch database, twice | 1 | | |
| Made four scratch databases first, then wrote to and deleted each | **0** | 2 | 10 to 15 |
| The same, and deleted the database itself | **0** | | **0** |

The first four rows had under 1 KB stored. Our reading is that a deleted database has its range compacted, and that the first such compaction only moves the log into a table, as in Node.js. Later ones reach that table only if their keys are in it, so the scratch databases must exist beforehand.
Signing out does the last row, unless a frozen tab still has a connection: the deletion would wait for that, and every `open` behind it. Clearing first did only the row before, which left parts of a cleared board in any store of more than a few megabytes.

**What is left.** Firefox's and Safari's files were not examined.
Everywhere, the file system may keep freed blocks.

**Tests.** `web/tests/browser-files.test.ts`. "no file holds a board once it is cleared" and "shredding that a kill has cut short" in `web/tests/node-store.test.ts`.
`a_cleared_group_leaves_the_files_of_a_client_that_stays_open` and `what_a_killed_process_had_deleted_is_in_no_file_after_the_next_start`.
