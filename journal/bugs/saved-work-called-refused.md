# A destroyed provider called saved work refused

A model tester gave a provider a document with content, destroyed it, and called `whenSaved()` 4 s later. That rejected with `refused-work`, although all was saved. The view asked whether the board held what it had brought, which opens the board, and the inbox loaded rows only for a connected view. So the view was dropped.

The inbox now loads the rows for both kinds. The test is the last in `web/tests/call-order-node.test.ts`. It costs one load of the board.
