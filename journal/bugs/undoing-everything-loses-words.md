# Words stayed lost after everybody had undone everything

**Found by** a model tester, on the real programs, before the release. About one of eight of its random histories lost a letter.

**How it showed.** Ann deleted words and restored them, and Bob deleted some of the restored ones. After Ann had undone twice and Bob once, his part was still gone.

The tester had three longer forms, which it did not run again after the fix. All begin with the text "see you Friday" on the canvas, and a version of it.

| Steps | What was left |
|---|---|
| Ann deletes "see you ". Bob restores and deletes "see ". Ann undoes. Bob restores again, and undoes three times. | "you Friday" |
| Bob deletes "see you ", Ann deletes the shape, and Bob undoes. A second version is saved. Ann restores the first and then the second, and undoes three times. | "Friday" |
| Ann deletes "see you ", Bob deletes the shape, and Ann undoes. Bob restores, and undoes twice. | "Friday" |

**Cause.** A page keeps away what its user has undone or deleted, if somebody's Undo copies it. That also held for the Undo of a restore. But a restore's letters are older than the restore, so it took copies that others relied on.

| Option | Result |
|---|---|
| An Undo that brings a letter back clears it from all that the user has taken back | It mended two of six failing seeds in 100, and broke two others. |
| **A restore, its Undo and its Redo keep nothing away afterwards** | Built. None of 300 seeds loses a letter. |

**Cost.** If somebody deletes restored words and undoes that just as the restore is undone, those words stay.

**Their order.** Yjs puts an Undo's copy of a run before the run's first letter, so parts that two Undos brought back could change places. That needs no restore: two people who delete "abcd" and "ab" at once and undo it got "cdab".
Letters that were typed in one go have a known order. So after each Undo the page checks its new copies against the others of that go that show, and replaces any that lie wrongly by copies in the right place (`typed-order.ts`). Of 200 random histories 30 ended out of order before, and none of 200 does now. Putting every copy beside its own letter would be exact for words of different goes too, but takes an item for each letter of every restore.

**Tests.** `words return when their deleter undoes that, though the restore that it deleted from is undone`, `such words return in their order`, `words that two have deleted return in their order`, and `no letter is lost once everybody has undone every deletion and restore`.
