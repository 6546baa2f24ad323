# A disconnected provider called a new attachment saved

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After `disconnect()`, an attachment that was added offline left the state at `saved`.

**Cause.** Without a view, the provider repeated its last state.

**Fix.** A disconnected provider keeps a view that only follows the save state, and does not open the board. See [the evidence for "saved"](client-whensaved-in-observer.md#the-rule).

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an attachment is saving until it is on disk".

**Cost.** Nothing that we could measure.
