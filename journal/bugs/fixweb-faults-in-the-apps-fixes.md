# Three more ways to lose words or a picture in the app

**Found by** a model tester of the fixes for [erased images](app-deleted-image-stays.md) and [Undo of words](app-undo-retypes-deleted-words.md). The first two came with those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| On a board of 0.3, a user deleted the notes, undid that and opened an old text. The next Undo erased all the restored words for everyone. | Copying an old text makes Yjs give the document a new client id. The page then took its own restored words for someone else's. | The page remembers every id under which it has undone anything. |
| A duplicate of an image that had not loaded lost its picture when the original was erased. | With no file to upload, the new shape was written at once and held nothing. | It waits until the page has loaded and stored the file. |
| After two rounds of Delete and Undo, undoing one's own typing also deleted another member's words. | Yjs merges copies that have consecutive clocks into one item, and its Undo deletes the whole item that holds the first letter. | The app splits such items at the start of the Undo's transaction. A split made any earlier is merged again. |

A later model tester showed that the first two fixes were incomplete. Their tests had each stopped a step short of the first tester's script, and we had not read why that script timed out.

| How it showed | Cause | Fix |
|---|---|---|
| The same Undo was made offline, and the page reloaded. The words were erased for everyone once the line returned. | The ids were stored together with the deletions, and so only while all was saved. | Ids are stored at once, and deletions when they are saved. |
| The original was erased while the duplicate waited. The duplicate was then saved without a picture. | Once the file's entry had gone, the shape looked like a dropped drawing's image that never had one. | The page remembers which files the board has had. It takes the duplicate back, and says so. |
| A third tester pasted such a placeholder into another board, or after a reload. | That page had never seen the file. | A paste of an image that has no file is refused. Leaving out only that image lost the message, which Excalidraw's paste overwrites. A picture that was cut before it had loaded is still gone once its attachment is freed, as a deleted one is. |

The first tester also modelled 18,000 histories of Undo, of which six lost letters. The shortest was the third row, and nobody has read the others or repeated the model since.

**Tests.** "words that a user has restored stay when an old text is opened" in `web/tests/old-board.test.ts`, "a duplicate of an image that has not loaded" in `keeping.test.ts`, and "Undo of one’s own typing leaves the other’s words" in `notes.test.ts`.
The later two are "so do words that are restored offline" and "an image is erased before it has loaded", which failed before their fixes.
