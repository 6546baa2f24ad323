# A crash of Firefox could lock a device for good

**Found by** a model tester of 230106d0.

**How it showed.** Firefox was killed as a database was being made. From then on `open()`, `salvage()` and `erase()` all failed, though the rows were whole.

**Cause.** Each began with `indexedDB.databases()`, which Firefox rejects while any database of the site is half made.

**Fix.** If the list fails, the spare database is opened by name, and the opening is aborted if it would make one. The list stays the first choice, since such an opening makes a file, and so is itself a moment at which a crash spoils the list.

**Test.** "a device opens, shreds and is erased in a browser that cannot list its databases" in `web/tests/tabs.test.ts`.

**Cost.** None.
