# Three more ways to lose words or a picture in the app

**Found by** a model tester of the fixes for [erased images](app-deleted-image-stays.md) and [Undo of words](app-undo-retypes-deleted-words.md). The first two came with those fixes.

| How it showed | Cause | Fix |
|---|---|---|
| On a board of 0.3, a user deleted the notes, undid that and opened an old text. The next Undo erased all the restored words for everyone. | Copying an old text makes Yjs give the document a new client id. The page then took its own restored words for someone else's. | The page remembers every id under which it has undone anything. |
| A duplicate of an image that had not loaded lost its picture when the original was erased. | With no file to upload, the new shape was written at once and held nothing. | It waits until the page has loaded and stored the file. |
| After two rounds of Delete and Undo, undoing one's own typing also deleted another member's words. | Yjs merges copies that have consecutive clocks into one item, and its Undo deletes the whole item that holds the first letter. | The app splits such items at the start of the Undo's transaction. A split made any earlier is merged again. |

The tester also modelled 18,000 histories of Undo, of which six lost letters. The shortest was the third row, and nobody has read the others or repeated the model since.

**Tests.** "words that a user has restored stay when an old text is opened" in `web/tests/old-board.test.ts`, "a duplicate of an image that has not loaded" in `keeping.test.ts`, and "Undo of one’s own typing leaves the other’s words" in `notes.test.ts`.
