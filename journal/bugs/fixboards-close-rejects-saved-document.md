# `close()` rejected for a document that was wholly saved

A model tester of the package's fixes found it. Release 0.4.0 resolves, as it did for documents that were not saved.

**How it showed.** An app saves a document, destroys its provider, gives the document a new one with `connect: false`, and closes the client. `close()` rejected with `unsaved`, and so did `signOut()`.

**Cause.** A provider takes all that its document holds for unsent until the device has said otherwise, and one that never connects never asked.

**Fix.** Before it rejects, a disconnected provider has the device compare the document with its copy, which sends nothing to the board.

Reading that code showed the opposite mistake too. After `discardRefused()`, a disconnected provider said `saved` while its document held the discarded edits. It now makes the same comparison.

**Tests.** In `web/tests/saving.test.ts`: "close() resolves for a saved document whose new provider never connected", and the two that follow it.

**Cost.** Such a `close()` encodes the document and loads the board.
