# The app erased shapes that a refused Undo had brought back

**Found by** a model tester of 56be720, whose part was the app and the package in browsers.

**How it showed.** A user deleted shapes, went offline and undid that, and was made a viewer meanwhile. Once the user could edit again, the app erased the shapes for everyone, while its banner said that the download had them.

**Cause.** The refusal starts a new document, which ends the Undo history and shows the deletion again. The app took that deletion for final.

**Fix.** The app clears up after earlier visits only while the board is saved, and so never beside refused work.

**Test.** The end of "refused edits stay on offer when their author may edit again", in `web/tests/keeping.test.ts`.
