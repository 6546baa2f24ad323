# A loaded document shows undone text in another order

This bug is open.

**Found by** a model tester, who tried to break the [fix for orders of items](crafted-orders.md) with the npm package and real relays.

**How it showed.** An app filled a document from a persistence of its own, and then gave it to a provider. Once synced it showed `cb`, and every other member showed `bc`. There was no `reset`.
Of 7,690 random histories of 30 steps, 136 had an item with one neighbour on both sides, and 11 of those differed like this.

**Cause.** Yjs's undo can name one item as both neighbours. The gate mends that in what it gives to documents, but a document that has the item already keeps its own copy.

We reduced it to six steps in a nested text `abc`: delete `bc`, undo, delete `c`, undo, delete the text, undo. With plain Yjs alone, the author then has `abc`, and a document that merges its updates has `acb`.
Members get the author's order, so it is the loaded document that is wrong. The stored board is right.

**Why it is not fixed.** We meant to send a `reset` when the app's document holds the unmended form, and gave that up after reading the path that it would take. We did not build it.

- The core never sees that form when a board is opened again. A page sends only what lies beyond the board's state vector, so it would have to send its whole document each time, or be asked about each mended id.
- The form does not tell a wrong order from a right one. The author's own document has it too, as do 125 of those 136 histories that agree. Each of those resets would cost the user its undo history.
- An app with its own persistence would fill the new document with the same item, and be reset again without end.

A fix must compare the item's place in the page's document with its place on the board, and reset only once. A fix in Yjs's undo would end new cases.
Apps that [drop their own persistence](../../docs/moving-in.md#3-change-the-app) meet it only in the one document that they move in with.

**Test.** "a loaded document shows undone text in the order of every member, or is reset" in `web/tests/provider.test.ts` is marked `todo`.
