# `signOut()` erased refused edits and waiting changes

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A plain `signOut()` resolved in the state `refused`. It also dropped a waiting removal, so that the removed person kept access.

**Cause.** It counted only the outbox.

**Fix.** The core answers one question, `has_unsaved_work`, which covers the outbox, refused work and waiting changes.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "refused work is exported and reported" and "signOut() keeps a waiting change".

**Cost.** Nothing that we could measure.
