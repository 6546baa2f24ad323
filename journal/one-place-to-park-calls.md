# The worker parks calls in one place, by one table

## The problem

Model testers found five ways in which a later call of the package overtook an earlier one. Each had its own queue behind it.
The inbox held requests while the store loaded rows. The host parked changes until a connecting document had sent its edits, through the driver's general waits, which ask newer ones first once there are over 32.
`rename()` and `trash()` waited for a space's list inside the call, and `leave()` waited for a flush inside the tab. Six sets of method names, in three files, said which call did what, and nothing noticed a call that was in none.

## Options

- **One strict line.** It is the simplest, and it deadlocks: the edits that a change waits for come behind it. A renaming that waits offline for a list would also stop every later call.
- **Holding catch-ups until the removal before them has begun.** With several connecting documents all their catch-ups would have to go into the core in one turn, and a turn takes only 32 requests and keeps rows only for itself.
- **Lanes for each board and group, with intention locks.** We drafted it. It needed seven kinds of lane, and bought nothing, since the wait for a tab's own edits lasts one round trip.
- **One line, and a few lanes beside it.** We chose this.

## The design

`web/client/src/call-rules.ts` has a row for every call, and the compiler refuses a call without one. A call that has to wait for long is parked beside the line, and so is every later call of its lane.
A tab has one lane for changes of members and one for content. Each entry of a list is a lane of its own, so an unknown board holds up no other. A parked call goes back to the head of the line, so the order no longer depends on which wait ends first.

A removal waits for nothing. Our first guess was that it had to wait for earlier edits, as an add does. It does not: they are then sealed with the new key, and only the removed user misses them.
It must still follow an earlier change of its group, so that one begins at once, without its edits. A change from another tab does the same, since the first tab may be frozen.

`flush()` and `close()` wait for the parked calls. Offline no list can be synced, so after 5 s `close()` stores the rest and rejects with `unsaved`.

## What it costs

An `add()` that a removal in the same tick has hurried may resolve before the edits of a document that was still connecting are saved. They follow as ordinary edits. The tabs' protocol is now version 9, so tabs of 0.8 ask to be reloaded.

`web/tests/call-order.test.ts` plays 300 seeded orders of requests, waits and loads against the inbox, and checks them against the manual's promises in terms of its own. `call-order-node.test.ts` has the cases on real relays.
