# The package's export was empty or old, without an error

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** For a board that the device had never opened, `export()` gave a valid empty update.

**Cause.** It opened the board and encoded the stored copy in the same turn.

**Fix.** It waits until the board is synced. It makes do with the device's copy after a removal, or once the device has been without a majority for five seconds, and then rejects if there is no copy.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "an export has the edits of a board that the device has never opened".

**Cost.** An export takes a sync. In the first five seconds of an offline start it waits for the rest of those.

Failing offline would be stricter, but offline is where refused work is rescued. The wait exists because every device is offline just after `open()`.

A model tester then showed that it waited for ever while relays answered but could not witness, as with full disks. So after five seconds it also makes do with all that the own relay holds. `web/tests/export.test.ts` tests that beside three full relays.
