# `open()` destroyed a store without `CURRENT`, and `erase()` could not erase a damaged one

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** With that one small file missing, `open()` deleted every table and made a new user. With the file empty, `erase()` failed and left the keys.

**Cause.** LevelDB creates a database wherever that file is missing, and erasing began by opening the store.

**Fix.** A folder with data and no `CURRENT` is not opened. Erasing needs only the lock: it moves the store aside and deletes it. The gate, which holds no data, is made afresh if it is damaged.

**Test.** `web/tests/node-store.test.ts`: "a store without its CURRENT file is left alone".

**Cost.** Nothing that we could measure.
