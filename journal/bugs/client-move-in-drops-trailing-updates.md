# `move-in.js` moved only the first update of a file

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A file of several updates was checked off, and all but the first were dropped.

**Cause.** Yjs ignores bytes after an update.

**Fix.** The example checks that the whole file was read, as `board import` does.

**Test.** `web/tests/moving-in.test.ts`: "the example names a file that holds more than one update".

**Cost.** Nothing that we could measure.
