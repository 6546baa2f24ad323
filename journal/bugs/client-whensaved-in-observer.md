# `whenSaved()` resolved at once inside a Yjs observer

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A bot made an edit in an observer, awaited `whenSaved()` and exited. The edit was on no disk. In an `update` listener the same call rejected a good edit as refused.

**Cause.** The provider learnt of an edit from Yjs's `update` event, which comes after the observers. Until then it repeated its last state. Ten other bugs had the same shape: the state was `saved` unless some event had said otherwise.

**Fix.** The state is now worked out from evidence each time that it is read, by the rule below.

**Test.** `web/tests/saving.test.ts`, in Chromium and Node.js: "inside an observer or an update listener".

**Cost.** One microtask for each run of transactions. A provider that is disconnected or destroyed with unconfirmed edits encodes its document once, and the worker compares that with the board. A viewer now answers `opened` with a catch-up as writers do, which is two bytes for a new document.

## The rule

A provider says `saved` only if all of these hold, and `web/client/src/courier.ts` is the one place that asks:

1. Every transaction on the document was a merge of the board's updates, or has been sent under a sequence number. `own-edits.ts` counts a transaction from `beforeTransaction`, which Yjs always emits.
2. What the document held before the provider, or gained while it was disconnected, has been sent as a catch-up.
3. Yjs holds back no part of an update from elsewhere.
4. The tab has no attachment or handed-over document on its way to the worker.
5. The worker has said, of that sequence number and in a view that is still open, that the core holds nothing unsaved or refused.

For the last point a disconnected provider keeps a view that only follows the save state. `whenSaved()`, `close()` and `signOut()` read the same facts.

## What else we considered

- Deferring the first check by a microtask mends this case alone. `provider.saveState` would still be wrong inside the observer, so it became a getter.
- Comparing the document's state vector and delete set with the worker's is the plainest evidence. But Yjs builds the delete set by walking the whole document, and that would be paid at every keystroke.
- Telling merges from edits by the transaction's origin is not evidence, since an app may pass the provider as the origin of its own edit. The merges are now known by their transaction objects.
- A viewer's document may hold other members' edits that the device has yet to read, as from a second provider. Calling those refused would be false. So the worker holds a viewer's catch-up until the board is synced, and the state is `saving` meanwhile.

## Calls in any order

`web/tests/any-order.test.ts` makes seeded calls in Chromium and Node.js: before the board has loaded, in observers, with listeners that throw, disconnected and destroyed, while the line is cut and the role changes.
It notes every state that is said of every edit and attachment, and kills the client. A newcomer must then have what was `saved` while its author is still gone, and the author's export what was `local` or `refused`.

With the package of 6dba9c2 in Node.js, three of its four seeds fail: two for an edit that was called saved, and one for refused edits that the export lacked. With the fix they pass, as did 52 more seeds in Node.js.
`crates/tessellate/tests/end_to_end/any_order.rs` does the same for the SDK. At 6dba9c2, with a wait of half a second in place of the new `Client::stored`, it fails at seed 1 for an edit that is missing.
