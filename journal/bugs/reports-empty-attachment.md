# An `ArrayBuffer` or a `Blob` was saved as an empty attachment

A model tester of 6dba9c2 found it while testing what the clients report.

**How it showed.** The call resolved, the state became `saved`, and members downloaded no bytes.

**Cause.** The generated glue copies `length` elements, and these types have no `length`.

**Fix.** Any view, `ArrayBuffer` or `Blob` is read as its bytes, and anything else is a `TypeError`. The worker reads the `Blob`, so the state is `saving` from the call on, and `close()` waits for it.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an attachment may be any kind of bytes".

**Cost.** Nothing that we could measure.
