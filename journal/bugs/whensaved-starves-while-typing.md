# `whenSaved()` and `flush()` never ended while someone typed

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** With an edit every 80 ms and a round trip of 120 ms, both still waited after 20 s.

**Cause.** They waited for a moment with nothing unsaved. So did the SDK's `flush`.

**Fix.** All three wait in [the ledger](../ledger-of-unsafe-work.md) for the last edit so far, after any uploads.

**Test.** "whenSaved() and flush() end while later edits keep coming", in `web/tests/saving.test.ts`.

**Cost.** One more call to the host. `whenSaved()` still needs one moment in which the device's disk has all of the document, so edits that outrun the disk draw it out. So do uploads that always overlap.
