# `whenSaved()` and `flush()` never ended while someone typed

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** With an edit every 80 ms and a round trip of 120 ms, both still waited after 20 s.

**Cause.** They waited for a moment with nothing unsaved. So did the SDK's `flush`.

**Fix.** All three wait in [the ledger](../ledger-of-unsafe-work.md) for the last edit so far, after any uploads.

**Test.** "whenSaved() and flush() end while later edits keep coming", in `web/tests/saving.test.ts`.

**The second fix.** `whenSaved()` still needed one moment in which the disk had all of the document, and all three needed one with no upload. The provider now waits until the disk has reached the edits and calls so far. The ledger lists the streams, then the uploads, then the last edit, each once the kind before has ended.
`a_wait_ends_although_uploads_always_overlap` and "whenSaved() ends while edits outrun the disk and uploads overlap" show it.

**Cost.** One more call to the host, and up to four messages a second to a page whose edits outrun the disk.
