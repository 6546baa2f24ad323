# Undo brought back words that someone else had deleted too

**Found by** a model tester of 6dba9c2, as part of [the same fault for shapes](app-undo-brought-back-others-deletions.md). A later model tester found that two people who each did Undo, Redo and Undo got the words twice.

**How it showed.** One user, offline, deleted all of the notes and undid that. The other changed "Budget 100" to "Budget 250". Both then had "100" as well as "250". Nothing was lost.

**Cause.** Undo types the letters again, and Yjs does not record who deleted a letter. So nobody could tell that the first user's deletion was not the only one. The second fault came from comparing copies by the letter that each copied, which may itself be a copy.

**Tried on paper, and later [built](publishing-deleted-words.patch).** Record each deletion of letters in the document, withdraw the record on Undo, and let editors delete a copy while any record of its original stands. If both delete and both undo within one round trip, each sees the other's record still standing and deletes its own copy. The words are then lost, which is worse. The patch did both: `words that two have deleted stay away while one of them is absent` passed, and `words that two have deleted return if both undo that at once` lost them.
Hiding letters, as is done for shapes, would need a binding of its own for CodeMirror.

**Fix.** Only the deleter acts on its deletion, so there is no such race. Its app deletes any copy of a letter that it has deleted and not restored, and its own later Undo makes a new copy. Every copy is traced back to the letter that was first typed, and only copies that still show count as doubles.

The browser keeps the numbers of the letters for 90 days, since the Undo may arrive after the page has closed. It stores them only once they are saved, or a deletion that was refused could take words later. Another tab uses them only after that page has ended.

**What is left.** The words show until the deleter's browser next has the board open.

**Tests.** The last three in `web/tests/notes.test.ts`.
