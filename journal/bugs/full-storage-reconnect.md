# With full storage, a provider that had reconnected was never saved again

A model tester called `disconnect()` and `connect()` while the browser's storage was full. Every edit reached the relays, but the state stayed `saving`, and `space.flush()` rejected. A provider that disconnects hands its document to the device, and that call ended only with a write to the disk.

While there is no room, it now also ends once relays have saved the board's work, and `space.flush()` no longer needs the disk. The test is in `web/tests/full-storage.test.ts`. It costs nothing.
