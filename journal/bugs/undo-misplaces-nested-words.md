# Yjs's undo brought back a paragraph with its words out of order

**Found by** the developers, in seed 54 of random histories with Tiptap's binding.

**How it showed.** Delete "abcd" from a nested text, undo, make it "abXcdZ", delete the text and undo. It read "abZXcd". A restore deletes and copies nested texts, so undoing one met this often.
In plain Yjs 13.6.33, 313 of 3,000 random histories of one nested text had a wrong Undo or Redo, and some of them lost words. In 20, a second document differed from the author's.

**Cause.** Each item that an Undo has copied points at its copy. When Yjs brings back a nested type, it finds each item's place by following these pointers from its neighbours, and does that wrongly in three ways.

**Fix.** Before each Undo or Redo, the provider prepares the items that the step touches (`preparing-undo.ts`). That changes no content, and nothing that an update carries.

| What Yjs does | Preparation | Wrong histories left |
|---|---|---|
| It takes the item at which a copy begins for all of it, although that has been split or joined. | Items and their copies are split alike. | 198 |
| It stops at the first copy in the right type, although that has been deleted and copied again. | The pointer goes to the last copy. The step's own insertions are split too. | 3 |
| It places words by an item whose copy lies elsewhere in the same type. | That pointer is hidden during the step. | 0 |

A longer search then found 45 of 30,000, because we had also moved the pointers that the third row looks for. Now none of those fails.

**Cost.** An Undo in a deleted nested type passes over that type's items once. A document is covered from when it first has a provider. The third preparation is skipped for an Undo inside an observer.

**Tests.** `a second undone restore keeps the order of words`, and `web/tests/preparing-undo.test.ts`.
