# `close()` rejects for a document that is wholly saved

**Open.** A model tester of the package's fixes found it. Release 0.4.0 resolves, as it did for documents that were not saved.

**How it shows.** An app saves a document, destroys its provider, gives the document a new one with `connect: false`, and closes the client. `close()` rejects with `unsaved`. Nothing is lost, and the client does close.

**Cause.** A provider takes all that its document holds for unsent until the device has said otherwise, and one that never connects never asks. It should compare the document with the device's copy before it rejects. That has not been tried.

**Test.** "close() resolves for a saved document whose new provider never connected", in `web/tests/saving.test.ts`, is expected to fail.
