# `discardRefused()` erased subdocuments' edits that the export lacked

A model tester followed the manual's two steps for refused work, which are to export the board and then to discard. A subdocument's refused edit was then neither in the export nor on the device. Release 0.8 kept it.

An [earlier fix](subdocuments-refused-work.md) had widened the discard to the subdocuments, and an export has only one document. We undid that half of the fix, since lost work is worse than a state that lasts. `refusedEdits()` still covers the subdocuments. The test is in `web/tests/subdocument-work-node.test.ts`.

It costs what the earlier fix had gained: the outer provider stays `refused` until the subdocument's work is discarded on its own board or in the space. A discard that did both would need an export that holds several documents.
