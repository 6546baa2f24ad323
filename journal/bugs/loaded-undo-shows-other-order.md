# A loaded document shows undone text in another order

**Found by** a model tester, who tried to break the [fix for orders of items](crafted-orders.md) with the npm package and real relays.

**How it showed.** An app filled a document from a persistence of its own, and then gave it to a provider. Once synced it showed `cb`, and every other member showed `bc`. There was no `reset`.
Of 7,690 random histories of 30 steps, 136 had an item with one neighbour on both sides, and 11 of those differed like this.

**Cause.** Yjs's undo can name one item as both neighbours. The gate mends that in what it gives to documents, but a document that has the item already keeps its own copy.

We reduced it to six steps in a nested text `abc`: delete `bc`, undo, delete `c`, undo, delete the text, undo. With plain Yjs alone, the author then has `abc`, and a document that merges its updates has `acb`.
Members get the author's order, so it is the loaded document that is wrong. The stored board is right.

**Fix** (`undone-order.ts`). The provider looks for such items in what its document held at the start, and in updates from other sources. If there is one, it has the core mend the whole document once the board is synced,
and builds a second document from that. It sends `reset` only if the two show that item's sequence in different orders. An app that loads the same item again gets `error`, since another reset would never end.

We had first given up, because we meant the core to find the item. It never sees the app's copy of an id that the board has, and the form alone does not tell a wrong order from a right one: 125 of those 136 histories agree.

| Other option | Why not |
|---|---|
| Move the item inside the app's document | Yjs has no event for that, so an editor that is bound to the text would go on with the old order. |
| Mend the update in the page | The rule would be written twice. |

**Cost.** One pass over a filled document's items when it gets its provider. Only a document with such an item is encoded and built once more.

**Test.** "a loaded document shows undone text in the order of every member, or is reset" in `web/tests/provider.test.ts`.
