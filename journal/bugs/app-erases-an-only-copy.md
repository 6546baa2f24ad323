# "Start again" erased a board that existed nowhere else

**Found by** a model tester of 230106d0, in Chromium.

**How it showed.** A browser made a board offline, and was revoked. Its page said "You still have your boards there", and "Start again" discarded the board. "Clear" asked only "Erase this copy?", and signing out did not mention the last copies of deleted boards.

**Cause.** Each of the three had its own words, and none knew which copies matter. "Start again" always passed `discardUnsaved`.

**Fix.** `useOnlyCopies` says which boards were deleted, were never saved or have refused work. Both lists mark them, and the buttons that erase name them. "Start again" now refuses as signing out does, and then offers to go on anyway.

**Tests.** `only-copies.test.ts`, in Chromium.
