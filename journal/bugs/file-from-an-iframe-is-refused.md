# A file from an iframe could not be attached

**Found by** a model tester of 230106d0.

**How it showed.** `addAttachment` threw a `TypeError` for a `File` that was pasted into an editor in an iframe.

**Cause.** The check used `instanceof`, and each frame has its own classes.

**Fix.** Such a file or buffer is wrapped in one of the page's own, which copies nothing.

**Test.** "a file from an iframe can be attached" in `web/tests/documents.test.ts`.
