# A client that had ended could erase the next user's device

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** `signOut({ discardUnsaved: true })` on a client that was signed out already erased whoever had the name by then.

**Cause.** Only the check for unsaved work noticed that the client had ended, and the option skipped it.

**Fix.** `signOut()` rejects for an ended client, just before it erases.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an ended client erases nobody".

**Cost.** Nothing that we could measure.
