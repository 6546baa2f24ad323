# A provider said `saved` before the device's disk had the edit

**Found by** a model tester, as a lead.

**How it showed.** After a crash, a browser that was offline lacked an own edit that had been called `saved`. Relays had it.

**Cause.** The host called all that the core had taken `saved` as soon as the receipts were in, which can be before its own write ends.

**Fix.** `saved` reaches only as far as the disk has. The exception is a disk that has no room, where the wait might never end.

**Test.** "an edit is not called saved before the device's disk has it", in `web/tests/save-state.test.ts`.

**Cost.** `saved` waits for the slower of the relays and the disk.
