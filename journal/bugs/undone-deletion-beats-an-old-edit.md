# Two costs of copying a deleted shape back

A model tester met both in Chromium. They are open, and each has a test in `web/tests/deletion-model.test.ts` that is expected to fail.

**An offline edit by version 0.3 is lost.** That version sets the whole shape under its key, and so does [Undo's copy](../deleting-shapes.md). Yjs keeps the value with the higher client id, and a copy's is above all real ones.
Later versions write to the array `changes`, and are not affected. A low id for such copies would mostly mend it, but there are few of those, and two pages that drew the same one would spoil the board.

**A shape that stays hidden returns to the document.** Two people delete it at once, and one closes the board. The other's Undo copies it back, and nobody is there to take it out again, so a later guest's device gets it.
Copying only once no deletion stands would close that. But the first deleter may hold edits that the second never received, and those would be lost if it left before the second's Undo.
