# A file that shrank while it was read was saved in part

**Found by** a model tester of 230106d0.

**How it showed.** A file of 60 MB was truncated during `addAttachment`. The call resolved, and members got 10 MB.

**Cause.** Browsers end the stream of such a file without an error.

**Fix.** Whatever reads a `Blob` compares the bytes that it got with its size, and rejects with `NotReadableError`.

**Test.** "a file that ends before its size is refused" in `web/tests/streams.test.ts`.

**Cost.** None.
