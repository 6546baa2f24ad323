# Offline edits vanished under `saved` after a removal and a new add

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A user who had been removed and added again while offline ended in the state `saved`, with text that nobody else had.

**Cause.** The worker reported refused edits only while the board was not writable. The provider was meant to send them again, but used a state vector from before the rebuild, which covered them.

**Fix.** The core reports [refused work](client-export-after-refusal-is-empty.md#the-rule) to writers too. When a board becomes writable the worker asks for a catch-up with a fresh state vector, so a document that still holds the edits sends them.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "refused work is exported and reported, also to a writer". `crates/sim/tests/edits/refused_work.rs`: `refused_work_is_reported_until_it_is_discarded`.

**Cost.** An app must call `discardRefused()` to end the state, unless the edits go out after all.
