# After an `update` listener had thrown, edits were called saved and never stored

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** One exception in an app's `doc.on('update')` was enough. Every later edit was shown, called `saved`, and gone after a restart.

**Cause.** Yjs emits `update` before it empties its list of open transactions. After a throw it never cleans up another, so it emits nothing more.

**Fix.** A transaction that is still open in the next microtask was cut short. The provider then empties Yjs's list, which also brings the app's observers back, and sends a catch-up. See [the evidence for "saved"](client-whensaved-in-observer.md#the-rule).

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "edits are saved after an update listener has thrown".

**Cost.** One catch-up for each exception. It relies on `doc._transactionCleanups`, which Yjs's types expose.

Reporting `refused` would have been true and would have touched nothing inside Yjs, but it would have left all the later work in memory only.
