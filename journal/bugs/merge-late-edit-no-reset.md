# A demoted editor's document kept an edit that did not count, with no `reset`

A model tester of 6dba9c2 found it while testing merging.

**How it showed.** A user typed while disconnected and was made a viewer. After `connect()` the state was `refused`, but no `reset` came.

**Cause.** Only a rebuild in the core sent `reset`, and the core never saw this edit.

**Fix.** The worker sends `reset` once to a view whose edit it keeps as refused because the user is a viewer.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an edit made while disconnected".

**Cost.** An app that writes to every new document without looking at `writable` is reset each time.
