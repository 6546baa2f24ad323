# Undo of a deletion brought back what others had changed or deleted

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** One user, offline, deleted everything and undid that. The other changed "Budget 100" to "Budget 250" and deleted an ellipse. They got "Budget 100250" and the ellipse. If both deleted and undid, words were doubled, in the notes too. A shape also came back if the other user was dragging it with many more, or typing in it.

**Cause.** Yjs undoes a deletion by inserting a copy. The other user's deletions name the originals, and miss the copies. Also, a change to a shape whose entry was gone wrote the whole shape again.

**Fix.** Deleting a shape adds an entry to `deletions` and touches nothing else, so Undo copies nothing. A change never makes a shape. The entry names the deleter's Undo history, whose page holds a Web Lock. Once that is free, the same device erases the shape, its changes and its words.

Letters are still undone by copying. Each Undo notes its copies in `restored`, and every editor deletes all copies of a letter but one. The longest copy wins, because each sits where its first letter was: if `c` beat `abcde`, the text would read `abdec`.

**Cost.** A deleted shape stays in the document until its deleter's browser opens the board again, and for good if it never does. Each run of letters that Undo restores leaves five numbers. An app of 0.4.0 that has not been reloaded still shows hidden shapes.

**Tests.** Five in `web/tests/gestures.test.ts`, from "deleting everything and undoing that…" on. The four about merging fail on the app of 6dba9c2, and the fifth checks the erasing. The random users lost their excuse for a shape that two people deleted. The size test in `models.test.ts` now deletes and erases, with the same limit.

**Rejected by reading.**

- Any member erases deletions after a day. That would erase a shape whose deleter undid it while offline for longer.
- Copies with ids that follow from the originals'. Overlapping deletions would still double, unless each letter were a Yjs client of its own.

[The same for letters](app-undo-retypes-deleted-words.md) has a fix of its own.
