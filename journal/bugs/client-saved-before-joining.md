# A document's content was called saved before the device had joined

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A user who had been added while away opened the board with a document that held text. `whenSaved()` resolved at once, and nothing was stored.

**Cause.** The provider sent what the document held only if the board was writable.

**Fix.** The provider always sends it ([the evidence for "saved"](client-whensaved-in-observer.md#the-rule)). The core takes edits for a group that it has yet to join. They wait in the outbox, and go out or are refused like any others.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "a document that is opened before the device has joined".

**Cost.** Nothing that we could measure.

Keeping such edits as refused would have been less code, but `whenSaved()` would then reject for an editor who joins a moment later. A former member who is joining again is left out, since its stored board may have to be rebuilt, and an edit that built on it could never be merged.
