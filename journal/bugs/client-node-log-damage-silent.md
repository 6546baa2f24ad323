# Damage at the end of a store's log dropped `local` edits without an error

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** One bit changed in LevelDB's log. The store opened, said `saved`, and lacked 18 of 20 edits. SQLite did the same with the log of a killed process.

**Cause.** Both take a bad record for the log's end, as they must after a power cut. Only something outside the log can tell the two apart.

**Fix.** After each sync the commit's number is written to a small file. A store that is behind that file does not open, and the message says how to go on without the lost writes. The file is never synced, since an older number only notices less.

**Test.** `web/tests/node-store.test.ts`: "damage at the end of the log is reported". `crates/sdk/src/storage/sqlite.rs`: `damage_to_the_log_of_a_killed_process_is_noticed`.

**Cost.** One small write for each sync, and in SQLite one more page in the log. SQLite's file is emptied at a clean close, so that a backup can take the database's place. A copy that is taken while the device runs may be behind its own count, and then needs that file deleted.

## In a browser

The census notices a missing row in IndexedDB, but not a whole transaction that is lost from the end. So each transaction now counts itself, every message of the host carries that count, and the tab keeps it in `localStorage`.
A store that is behind it fails to open once. There is nothing to keep it closed for, since the browser has dropped the rest of its log by then.

A file of the worker's own would need a lock that a frozen tab could hold, and a second IndexedDB database may share the first one's log.
A browser writes `localStorage` to disk in its own time, so one that is killed can lose the newest count too.

**Test.** "a device says so, once, if the browser has lost its last transactions", in `web/tests/browser-store.test.ts`. It puts the earlier rows back by hand. We did not damage Chromium's own log.

**Cost.** One more put in each transaction, and a read of `localStorage` for each message from the host, with a write if the count has risen.
