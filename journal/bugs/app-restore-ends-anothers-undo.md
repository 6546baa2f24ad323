# A restore destroyed the last copy of later work

**Found by** a model tester of 230106d0, in Chromium.

**How it showed.** Ada saved a version and drew more. Bo erased the board, and Ada restored. "Before restoring" was empty, and Bo's Undo did nothing.

**Cause.** Deleted shapes exist only in their deleter's page. A restore takes out the deleter's entry, and `heedRestore` then dropped every kept shape, on the assumption that the restore brings all of them.

**Fix.** It drops only those that came back. The page writes a new entry for the rest, and notes it as a copy of the old one, so the same step of its history takes it out. Simply keeping the shapes would not do: with no entry they come back at once, and undo the restore.

**Test.** `Undo brings back the deleted shapes that a restore has not`.

**The first fix caused a bug,** which a model tester found. Its new entry was an ordinary deletion, so one that arrived late hid the shape that a second restore had brought. The entry now names those shapes in a part that only its own page reads. Withdrawing it later would have failed if that page closed first. `what a deleter does about one restore hides nothing that the next brings back` shows it.

**Cost.** One small edit by the deleter.

**Later words** in a shape that the restore does bring back were still dropped with its kept copy. The page now keeps them until the Undo, and [tells them from the restore's copies](../restores-that-name-their-originals.md). `Undo brings back the later words of a text that a restore has brought back` shows it. A Redo after that leaves them on the board.
