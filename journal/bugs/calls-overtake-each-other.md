# Later calls overtook earlier ones, and flush() missed some

Model testers found four cases. A demotion overtook a promotion while over 32 calls waited. An earlier `rename()` overwrote a later one on a device that had not read the list. `flush()` and `close()` resolved before such a renaming was stored, which lost it. `leave()` overtook an edit to a subdocument that was loaded in the same tick.

Calls waited in four places, and none knew of the others. They now [wait in the inbox alone](../one-place-to-park-calls.md), and changes of the user's own membership take turns in the tab. The tests are `web/tests/call-order.test.ts` and `call-order-node.test.ts`. Offline, `close()` may take 5 s to say that a renaming is not stored.
