# Deleting an image never freed its attachment

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium. It was a stated limit before.

**How it showed.** A board that had had many images crept towards its quota, however many were deleted.

**Cause.** Several shapes can show one file, and no member can know that no other has just made another.

| Option | Against it |
|---|---|
| Free a file when its last shape is erased. | A user who duplicated the image offline and closed the page would lose the picture for good. |
| The same, after a month. | It loses the same picture, for a user who stays away longer. |
| The same, but a duplicator uploads a copy unless its shape is saved soon. | The eraser may have synced just before that save. |
| Give each shape an attachment of its own. | Ten duplicates take ten times the room. |
| Let each page upload the file of any image that it makes, once. | It won. |

Only the last was built.

**Fix.** A page stores its own copy before it writes a new image shape, and the entry says that the page holds it. The same browser takes that mark off at its next visit, when the page can make no more shapes.
Any editor's app that opens the board frees the attachments that nobody holds and whose file no shape has. So no new shape ever rests on an attachment that someone else may free.

**Cost.** A file is stored once more for each page that duplicates it. A reader fetches one copy, and tries the next after 2 s. An attachment stays if the browser that uploaded it never opens the board again.

**Tests.** "an erased image's attachment is freed, and a duplicate that was made offline keeps its picture", and the test of an image as 0.4 stored it, in `web/tests/keeping.test.ts`.
