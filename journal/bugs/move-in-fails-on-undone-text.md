# The example could not move documents with undone text

**Found by** a model tester of 230106d0.

**How it showed.** `move-in.js` said "what was read back differs" for 4 of 40 sound documents with undo.

**Cause.** It compared bytes, and the board [mends some neighbours](crafted-orders.md).

**Fix.** If the bytes differ, both documents are cut at the same places, and each item is compared with the neighbour that it really has. A file that Yjs reads in another order than members do is still reported.

**Test.** "undone text is exported in its order, and the example moves it" in `web/tests/moving-in.test.ts`.

**Cost.** None.
