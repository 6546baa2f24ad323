# Undo took back an older step, or nothing

**Found by** a model tester of 9551f289, whose part was the whiteboard app in Chromium. The second and third rows came up while we looked for more of each kind.

| How it showed | Cause | Fix |
|---|---|---|
| Another user had overridden the last move. Undo deleted the text that was written before it. | Yjs goes on to older steps until one changes something. | `UndoHistory` shows Yjs one step. The canvas says so if nothing changed. |
| The same happened in the notes, when another user had deleted the last words. | The same. | The same. |
| Another user moved a shape on and undid that. The first user's move could then not be undone. | An Undo puts back a copy, and only the page that made the copy knows of what. | Each Undo notes the changes that it copies, as it did for letters. A step takes in all copies before it is undone. |
| Another user deleted all of the notes and undid that. Undo then did nothing. | The same. | The same. |
| An image pasted into the notes deleted the selection. | CodeMirror pastes the clipboard's text, even if there is none. A dropped image went in as its source. | The notes refuse both, and say so. |

A step that took back all that it made, such as an escaped arrow, is still passed over. The user would otherwise press Undo for nothing.

**Cost.** Five numbers for each run of changes that an Undo restores, and one pass over all such notes for each Undo.

**Rejected by reading.** A write could leave other users' entries in `changes`, so that nothing needs copying. The array would then grow with every visit.

**Tests.** `web/tests/undo.test.ts`. Six of its seven failed before the fix, and the other guards the escaped arrow.
