# Two new checks turned down what 0.5.0 allowed

**Found by** a model tester, before the release.

| How it showed | Cause | Fix |
|---|---|---|
| In a browser, `open({ name: '' })` threw, so a device stored under that name was out of reach. | The [argument checks](senseless-arguments-and-closed-clients.md) took an empty name for a mistake. IndexedDB does not. | Any string is a name. |
| A document with `gc: false` that was loaded from the app's own cache had all its edits refused, at every load. The app altered an object and set it again. | Yjs keeps the object by reference, so the replaced value had changed too, and [passed for a reused id](reloaded-subdocument-loses-edit.md). | Values that the document has deleted are compared by their places only, as in a document that drops them. |

We tried ten kinds of content with five later edits each, with two providers on one document and with old and new copies of it.

**What is left.** A copy whose live value was altered in place really differs from the board, and looks exactly like a reused id. It is refused. So is one in which Yjs has overwritten the letter after half a surrogate pair.
We compared a document whose `{ x: 1 }` was altered to `{ x: 2 }` with another that set `{ x: 2 }` under the same `clientID`. Yjs encodes both to the same bytes, so a check that let the first pass would call the second's lost edit saved.

**Tests.** "an empty name is a name like any other" in `web/tests/browser-store.test.ts`, and "a cached document with history is saved" in `web/tests/content.test.ts`.
