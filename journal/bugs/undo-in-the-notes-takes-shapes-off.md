# Ctrl+Z in the notes took shapes off for good, and typing there ended their Redo

A model tester restored a version that changed only shapes, and drew more while a colleague changed a restored shape. One Ctrl+Z too many in the notes took that shape off, and after the next letter no Redo brought it back. In another run, a letter in the notes ended the Redo of every shape that had been drawn since a restore. Release 0.8 did neither.

Both came with making a restore [one step of both histories](undo-after-a-restore-deletes-words.md). The notes' blank half of the step pulled the canvas's half from under any later steps. And a history dropped its whole Redo once the other had lost its half, so that no restore would be half redone.

A blank half now takes the other with it only if that is next in its own history, and no history drops its Redo for the other's sake. The tests are in `web/tests/app-undoing-restores.test.ts`.

It costs this: after typing in the notes, Redo of a restore on the canvas redoes only the shapes, as in 0.8. A blank half that is passed over uses up one Undo, which changes nothing.
