# Two kinds of refused edit ended with the page

**Found by** a model tester of 0.8.0. After an attribute that JSON cannot hold, or an edit in a subdocument with no provider, the state was `refused`. But neither the export nor `refusedEdits()` had the work, and after the attribute every later edit was lost too.

**Cause.** The page said `refused` by itself. Neither edit has an update that could go to the board, so nothing reached the device.

**Fix.** The page encodes such a document with `null` for whatever the format cannot hold, and the device keeps that as refused. Each later edit replaces it. A subdocument's is left out of the export, where it would mix with the parent's roots and could leak a private one into the group. It is forgotten when the subdocument gets a provider or is deleted.

**Cost.** Each task that edits such a document encodes all of it. A board stays `refused` after such a subdocument is unloaded, until the app discards the work.

**Tests.** `web/tests/stranded-edits-node.test.ts`.
