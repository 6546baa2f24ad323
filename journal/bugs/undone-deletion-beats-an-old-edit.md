# Two costs of copying a deleted shape back

A model tester met both in Chromium. Their tests are in `web/tests/deletion-model.test.ts`. The first is fixed, and the second's test is expected to fail.

**An offline edit by version 0.3 was lost.** That version sets the whole shape under its key, and so did [Undo's copy](../deleting-shapes.md). Yjs keeps the value with the higher client id, and a copy's is above all real ones.
Later versions write to the array `changes`, and are not affected. A low id for such copies would mostly mend it, but there are few of those, and two pages that drew the same one would spoil the board.
Writing the losing value again as it is merged needs a page that is open just then.

A copy now has a key of its own, so Yjs never weighs it against such an edit, and the app prefers whatever is under the plain id.
One key for all of a shape's copies would not do: of two deleters only one may have heard of the edit, and the other's copy could win. So the key also counts the writes that its deleter knew of.
No earlier release has to read these keys, since none speaks this protocol.

**A shape that stays hidden returns to the document.** Two people delete it at once, and one closes the board. The other's Undo copies it back, and nobody is there to take it out again, so a later guest's device gets it.
Copying only once no deletion stands would close that. But the first deleter may hold edits that the second never received, and those would be lost if it left before the second's Undo.
