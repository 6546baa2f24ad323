# An edit in a reloaded subdocument was called saved, and was lost or garbled

**Found by** a model tester of 0.5.0.

**How it showed.** A subdocument was unloaded with `destroy()`, loaded again, and edited before its board had loaded. `whenSaved()` resolved. The board had nothing of a short edit, and the tail of a long one.

**Cause.** Yjs gives every subdocument its parent's `clientID`, so the second life repeated the ids of the first. The page then sent only what lay past the host's state vector, which says which ids a board has and not what is under them.

**Fix.** There are two rules.

1. A subdocument gets an id of its own as soon as any provider sees it. This is what saves the edit.
2. Whatever a document has not been seen to share with its board is checked for reused ids: in a catch-up, in the hand-over of a destroyed provider, and in the comparison before closing.
   Such an edit is refused. The core no longer drops a refused edit just because the board has its ids, which also goes for the Rust SDK. The SDK's `edit`, `apply_update` and `import` already checked.

**Not chosen.** Checking the whole document at each catch-up needs no bookkeeping. But Yjs keeps a plain object by reference, so an app that alters one in place would have a rival of its own saved edit, and all its later work refused.
The page therefore remembers a state vector of what agrees (`web/client/src/agreement.ts`).

**Cost.** A document that was filled from elsewhere is encoded once more in its first catch-up, and the worker makes one more pass over the board. An empty one costs nothing.

**What is left.** A device that has not read the board cannot know its ids. If the app itself fixes a `clientID`, the edits become [rivals](import-shared-client-id.md) there, and the provider emits `reset`.

**Tests.** In `web/tests/content.test.ts`: "an edit in a reloaded subdocument", "an edit under ids that the board has used" and "a value that the app has altered in place". `an_import_that_shares_a_client_id_with_the_board_is_refused` has the core's part.
