# Deleting an image never frees its attachment

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium. It is still open, and was a stated limit before.

**How it shows.** A board that has had many images creeps towards its quota, however many were deleted.

**Cause.** Several shapes can show one file, and no member can know that no other has just made another.

**Options**, none of them built.

| Option | Against it |
|---|---|
| Free a file when its last shape is erased. | A user who duplicated the image offline and closed the page would lose the picture for good. |
| The same, after a month. | It loses the same picture, for a user who stays away longer. |
| Give each shape an attachment of its own, and free that with the shape. | It loses nothing that a device had. But ten duplicates take ten times the room, and a reader needs a rule for which copies to fetch. |

The last is the one to build. Wasted room was judged the lesser harm meanwhile.

**Test.** "its attachment is freed when its shape is erased" in `web/tests/keeping.test.ts`, marked as expected to fail.
