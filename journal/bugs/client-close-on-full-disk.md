# `close()` resolved although the disk had refused the edits

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A job edited offline on a full disk, awaited `close()` and exited with 0. The edit was gone.

**Cause.** `close()` raced the flush against the first error and a timer, and dropped the result.

**Fix.** It still closes, and then rejects with `unsaved` unless every provider has [evidence that its edits are stored](client-whensaved-in-observer.md#the-rule). That also covers a disconnected provider's edits.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "close() and signOut() reject", and "close() rejects if the disk has refused an edit" in `web/tests/node-store.test.ts`.

**Cost.** An app that closes with edits in a disconnected provider now gets a rejection. It can destroy the provider first to say that it does not want them.
