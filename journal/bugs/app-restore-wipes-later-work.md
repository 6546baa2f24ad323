# A restore in the app wiped what others wrote meanwhile

**Found by** a model tester of 230106d0, in Chromium. [An earlier entry](history-panel.md) had left it as it was.

**How it showed.** Ada pressed Restore on a line of 2 Mbit/s, which took 7 s. Bo drew and typed meanwhile, and was told "Saved". His work was then neither on the board nor in "Before restoring".

**Cause.** The version is made at once, and the restore waits for its upload. It then deleted whatever the board had by that time.

**Fix.** The app names the version that it has kept, and the restore deletes only ids which that version has. A later value of a map stays, and so does a whole nested type with something later in it.

| Option | Why not |
|---|---|
| Keep another version until nothing has changed | It never ends while somebody types, and only an admin can delete the versions. |
| Restore without waiting for the upload | The erasure could be saved and the version lost. |
| Work the restore out against the kept version, and let Yjs merge | A later value of a map then loses half the time. Another's restore or Undo during the upload would come back twice. |
| Restore, and undo its surplus deletions in the app | Others see their shapes go and come, and a text that is open for typing closes. |

**Tests.** `a restore keeps what others write while the board is being kept as a version`, in Chromium, and `a_restore_deletes_nothing_that_came_after_the_board_was_kept`.

**The first fix caused a bug,** which a model tester found. It also spared new entries of `erased` and `deletions`, so a deleter who only reopened the board meanwhile hid the restored shapes. The app now takes those out in the restore's own transaction. `a restore brings back a shape whose deleter reopens the board meanwhile` shows it.

**Cost.** The restore reads one more version.

**Words typed meanwhile** into a canvas text which the restore deletes went with that text. The restore now leaves such a text's place on the board, where it does not show without words. `words stand that are typed into a text just as a restore deletes it` shows it.

**Changes to a shape that the restore deletes** are still lost. [A fix leaked deleted words, and was taken out](../changes-during-a-restore.md).

**A restore also gave up** whenever `synced` was false for a moment, as during a large paste. It now goes by the connection alone. This was found by reading.
