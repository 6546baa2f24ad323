# The History panel restores what its user did not choose

Reading the code suggested the first and third of these, and a model tester then used the panel in Chromium. `history-panel.test.ts` has a test for each.

| How it showed | Cause | Fix |
|---|---|---|
| An admin deleted the chosen version, and the buttons then acted on another. | The panel fell back on the newest. | It says that the version is gone, and offers nothing until another is chosen. |
| Someone saved a version, and that took the place of the one shown. | The same | The first one shown counts as chosen. |
| A restore of a deleted version left a version "Before restoring", which only an admin can delete. | That was saved first. | The version is fetched first. |
| A restore that an outage held up erased what others had written meanwhile, which no version had. | It waited for its upload, however long. | It is given up once the connection has been lost. |
| The panel opened by itself when a viewer became an editor again. | It had only been hidden. | It closes. |

Errors about versions now have the app's own words, and a list that was read offline is read again on reconnecting.

**Left as it is.** "Before restoring" stays if the restore fails after its upload has begun. What others write during that upload [now stays on the board](app-restore-wipes-later-work.md).

**A failure after the panel was closed** was dropped without a word, since only the panel knew of the restore. The page now keeps each board's last restore, and shows it in the panel, under the board or on the list of boards.
Leaving the board ended a restore just as silently, so the board now stays open for it, as for unsaved work. Forbidding the panel to close would have been less code, but a restore can take minutes on a narrow line.

**Others' versions.** An open panel missed them. It now reads its list again 3 s after each answer, which costs one sync. An event would be a new part of the package.

**Two of its tests each failed once under load.** Neither failure was repeated, and reading found two races. A late answer to an earlier question could replace a newer one, which left the buttons disabled for good, so answers are now taken in order. The test of a deleted version also assumed that the panel had not read its list again, and now calls the button's handler.
