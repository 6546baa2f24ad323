# `signOut()` ignored edits that a provider had yet to hand over

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** It resolved while a disconnected provider was in the state `saving`.

**Cause.** It asked only the worker.

**Fix.** It first stores this tab's documents as `close()` does, and fails if that cannot be done. A provider also tells the worker when it starts to hold edits back, which covers other tabs.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "close() and signOut() reject".

**Cost.** Nothing that we could measure.
