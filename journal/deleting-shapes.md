# Deleting a shape takes it out of the document

A model tester deleted shapes, made a link, and found them all on the guest's device. The app [only hid them](bugs/app-undo-brought-back-others-deletions.md) until the deleter's next visit, so a renewal kept them as live content.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Erase when a link is made. | It ends Undo, and misses what others have deleted. |
| Delete, and let Yjs undo that. | Release 0.4 did. One user's Undo beats another's deletion, and edits that arrive after the deletion stay in the document. |
| Encrypt each shape, and delete its key. | Undo would copy only a key. But stored boards are not encrypted so, and a `Y.Text` cannot be. |
| Encrypt the deleted shape into its entry. | It needs the same copies as the next, and leaves the bytes on the board. |
| Keep the entry that hides the shape, and have the deleter move the content into its memory while that stands. | Chosen. |

The entry still decides what shows, so every rule for simultaneous deletions is as before. Only the deleter takes content out, since only it can put that back.
When its visit has ended, the ids move to `erased`, and any editor takes out what comes late. Dropping the entry, as before, would now let a second deleter's Undo bring the shape back.

## What copying broke

Hiding merged well because it copied nothing. `web/tests/deletion-model.test.ts` checks that each letter is there once, in the order that its typist saw.

| Problem | Answer |
|---|---|
| Yjs copies a run of letters as a whole, so a word that another typed into its middle ends up behind it. | Each letter's copy goes just before that letter. |
| That copy ties with a letter that someone types there at the same time. | Copies have a client id above all real ones. |
| Of two deleters' copies of a letter either may stay, and `Y.Text` types between them. | `typeInto` goes before them all. |
| Two people typed at one place, and the deleter had heard of one. The other's letter came after the copy. | A copy takes its original's origin, and not its present neighbour. |
| Two editors who know different copies of copies can each drop the one that the other keeps. | Copies rank by their ancestors. |
| Someone's Undo misses a copy that it has not heard of, which gave "100250". | Its page takes back such copies as they come, and adds them to its Redo. |
| Redo took a copied change for a newer one, and stood back. | It compares the changes' values. |

Seed 8 found the fourth. We first took it for the third, whose fix did not help. The others were found by reasoning. With all of them, 3,000 histories of 60 steps pass.

## Pictures

A page used to hold its upload until its browser's next visit, so that duplicates could share it. A guest's picture could then never be freed by anyone else.
The hold now ends when the shape is written. Each duplication therefore uploads the file again, and frees the page's earlier copy once that is saved.

Only the deleter frees an attachment, and an editor that opens the board. If every open page did, one could free the picture of a deletion that is then refused.
A deleter that has not loaded the picture says so in the same update, and fetches it first.

## What it costs

- Undo of a deletion sends the shapes again, and each letter as an item of its own. It used to send a few bytes.
  With a text of 30 letters in every third shape, 1,000 shapes take 0.57 MB and 0.3 s of CPU time, and 10,000 take 5.9 MB and 2.7 s. Making them took 0.38 and 3.8 MB. That is one run in Node.js on a loaded machine.
- An erased shape leaves its id in the document twice, where it left it once.
- Someone's Undo that crosses a deletion and its Undo stands only if their page is still open when the copies arrive. Deleted words are remembered for 90 days, as before.
- [The manual](../web/app/README.md#deleting-and-undoing) lists what stays when the deleter leaves too early. No other device can tell whether that deleter has undone its deletion offline.

## What it deleted

Deleted content no longer stays hidden until the deleter's next visit, and `eraseText` went. The entry that hides a shape stays. Commit 6abc590d took out 116 lines of source and added 511.

## Late edits after the deleter has left

We had a page that goes back to the list of boards make its deletions final at once, if it was synced. **That was undone.** A model tester stalled the deleter's line, which still counts as synced, and another member restored the shape meanwhile. The late edit then erased the saved restore, twice of two times.
The same holds for a page that closes or is offline, whose edit would wait on the disk until the app next runs.

So guests still get late edits, and shapes that release 0.5 only hid. To the others, a deleter that has left looks like one that has undone its deletion offline, and then the edits must come back even if their author never does. So nobody else may erase them, or move them into a page's memory.
One way is left, which is not built: each entry carries a public key of its browser, and editors replace late edits by a box that only that browser opens. It would not help with the entries of 0.5.

Words that two have deleted and one has brought back show for a like reason: Yjs does not record who deleted a letter, so only the other's browser knows.
