# Undo brings back words that someone else deleted too

**Found by** a model tester of 6dba9c2, as part of [the same fault for shapes](app-undo-brought-back-others-deletions.md). It is still open.

**How it shows.** One user, offline, deletes all of the notes and undoes that. The other changes "Budget 100" to "Budget 250". Both then have "100" as well as "250". Nothing is lost.

**Cause.** Undo types the letters again, and Yjs does not record who deleted a letter. So nobody can tell that the first user's deletion was not the only one.

**Tried on paper.** Record each deletion of letters, withdraw the record on Undo, and let editors delete a copy while any record of its original stands. If both delete and both undo within one round trip, each sees the other's record still standing and deletes its own copy. The words are then lost, which is worse.
A right fix hides letters instead of deleting them, as is now done for shapes, and needs a binding of its own for CodeMirror.

**Test.** "words that the other deleted stay away when a deletion of the notes is undone" in `web/tests/notes.test.ts`, marked as expected to fail.
