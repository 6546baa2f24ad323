# Undo and Redo beside a restore lost words, or did nothing

**Found by** a model tester, in the real app, with no faults. It reported the first four. We found the rest with random histories in which each Undo or Redo must bring back the exact words from before it.

| How it showed | Cause | Fix |
|---|---|---|
| Ann deleted a restored box and undid that. Her Undo of the restore then did nothing. | An Undo of a restore spares what others have brought back since, and it took every copy under another client id for that. | It spares no copy that was made from the restore's own. |
| Bob deleted restored words and undid that. After two Undos and two Redos by Ann they were gone. | The same. | The same. |
| Ann deleted a text and restored it. After Undo, Undo, Redo, Redo, Undo, Undo the text was gone. | A deletion that a restore had overruled took nothing at its Redo, although its Undo had brought the shape back. | What such an Undo puts back, if the restore's copy is gone, becomes part of its Redo step. |
| Bob deleted a box twice, with a restore after each. His Undo brought nothing. | The page noted by shape, and not by deletion, what a restore had overruled. | Each deletion has its own note, and holds its own copy. |
| After a deletion was redone, the Redo of the restore that followed it brought nothing. | The deletion's Redo kept away all copies of its letters, a restore's too. | It keeps away only the copies of Undos. |
| After a second restore was undone, the Undo of the first left words. | The second's deleted copies counted as brought back by others. | A restore that is gone spares nothing. |

Of 150 histories of one or two people, 78 went wrong after the first fix, and 68 of those lacked words. With all fixes, and without restores that change nothing, none of 200 lacks words.

**Tests.** The five in `web/tests/restoring-model.test.ts` from `Undo takes back a restore whose shape` on.

## Still open

If a later restore and a deletion from it have been undone, the first restore's Undo can take those Undos' copies for others' work, and leave its own words. No word is lost.
A second model tester saw that in the real app, and in 18 of 200 of its histories, where 91 had gone wrong before. `Undo of a restore leaves no words, whatever was undone since` is expected to fail.

We tried to spare nothing for such copies once they are deleted. That mended our random histories, but one in 100 in which everybody undoes everything then lost a letter, so we undid it. A copy that is gone does not say whether its maker undid it or it was dropped as a double, and only a note of each dropping could tell.
