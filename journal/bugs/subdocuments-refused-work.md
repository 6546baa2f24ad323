# A subdocument's refused work could be neither had nor discarded from its outer board

A model tester made an editor a viewer while it wrote in a subdocument. The outer provider was `refused`, but its board's `refusedEdits()` was empty and `discardRefused()` did nothing. The save state covered the subdocuments, and those two calls did not.

`refusedEdits()` now covers the same boards as the save state. So did `discardRefused()`, until that [lost work](discard-erases-unexported-subdocuments.md). The test is in `web/tests/subdocument-work-node.test.ts`. The list of edits can now mix several documents.

The same tester saw its own cursor as a colleague's, in an editor that was bound to a subdocument and to the outer awareness. Bindings know their user by the document's id, and each subdocument has an id of its own.
We did not give it the outer one again, since that repeats ids once it is reloaded or copied from. The manual now says to bind the subdocument's own awareness, which the same file tests.
