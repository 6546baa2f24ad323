# An edit just before a merge was called saved and never sent

**Found by** a model tester of 230106d0.

**How it showed.** An app flushed buffered input in a `beforeAllTransactions` listener. No member got it, and `signOut()` lost it.

**Cause.** Yjs emits that event with the transaction open, and the provider took all of a merge's transaction for the board's.

**Fix.** If the transaction has changes before the merge begins, the provider sends a catch-up.

**Test.** "an edit that a listener makes just before a merge is sent" in `web/tests/documents.test.ts`.

**Cost.** Each merge compares the clocks of the document's clients once more.
