# An update that was applied before the board had loaded was never stored

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A server made a provider and at once applied an update from elsewhere that built on the board. The document showed it and the state was `saved`, but no device or relay had it.

**Cause.** Yjs parked the update, and later merged it inside the provider's own transaction, which the provider ignored.

**Fix.** A parked update keeps the state at `saving`. When a merge changes what is parked, the provider sends a catch-up. See [the evidence for "saved"](client-whensaved-in-observer.md#the-rule). Yjs parks the board's own deletions in the same place, so the provider remembers those bytes and does not count them.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an update that is applied before the board has loaded".

**Cost.** One catch-up for each merge that frees something. If the dependency never comes, the state stays `saving` and `close()` rejects.
