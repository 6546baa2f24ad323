# Restores that name their originals

Three bugs had one cause: nothing said which letters a restore had copied. Two restores at once doubled text, so did an Undo after a restore, and a deleter's page dropped later words for fear of that.

| Option | Result |
|---|---|
| Give equal restores the same ids | [Built earlier, and undone.](restoring-inside-editors.md#two-restores-at-once) |
| The app compares the version with the result, and notes the copies as it does for an Undo | Not built. It misses restores from the command line and all other apps, and the notes take room. |
| **Put each copy just before its deleted original, under a client id from a range of its own** | Built. Yjs stores an item's right neighbour for good, so the copy names its original at no cost in bytes, and no format changes. |

The place mattered anyway. Copies used to go to the start of their gap, so an Undo that brought back "big" after a restore of "Hello world" would have given "Hello worldbig".

Of two copies the longer stays, and then the one with the lower client id. The package and the app must rank alike, or each could delete the one that the other keeps. In the app a restore's copy also beats an Undo's, and no earlier deletion stands against it.
A provider drops doubles only while it is synced, since the undoing of one restore may be next in the log. If such an undo crosses the dropping, neither copy stays. The version still has those letters, and whatever was typed among them stays, which is the difference from shared ids.

## Limits

- Gaps with nested types are filled as before, since Lexical depends on their order, and nested types are never dropped.
- A copy is cut only where the restorer knows of other letters. Words that reach the middle of a deleted text later come after its copy.
- A restore by release 0.6 names nothing, so an Undo after it doubles words where it used to drop them.
- A native document's random id falls into the range once in two million. It would lose letters only if a restore's copy had the same right neighbour.

## What random histories found

Four of 400 histories of the app's store doubled letters with the first form, and none does now.

- A second restore of one version works among the first's copies, so its own cannot lie beside their originals. The app notes those by comparing the text with the version. Two such restores at once still double their letters.
- The app marks the restore as its own transaction, and Yjs then kept its cached positions, so the next keystroke split an emoji.

One of 60 histories with Tiptap's binding, seed 54, shows words in another order after the undo of a restore. That is a fault of Yjs's undo, which needs no restore: delete "abcd" from a nested text, undo, make it "abXcdZ", delete the text and undo, and it reads "abZXcd". With copies at the start of their gap those 60 passed, so their new place may meet it more often. The provider has since [mended that](bugs/undo-misplaces-nested-words.md).

## What a tester broke

The provider's dropping of doubles, described above, is undone and kept as [a patch](dropping-doubled-copies.patch). It assumed that two copies of one original are always one too many, but a restore keeps letters by how they read, and so [reuses a copy for other words](bugs/second-restore-drops-words.md). The random histories missed that because their letters are unique. Doubled text is better than lost text.

The app's restores note such copies, and an Undo [does the same for other programs' restores](bugs/undo-doubles-anothers-restore.md).
