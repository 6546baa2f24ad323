# Images were not uploaded, had the wrong size, or were missing under "Saved"

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** A file whose upload by one user was cut was never uploaded when the other pasted it. A picture pasted again after a reload was 100 by 100. "Saved" showed over an image that was still downloading, and over a dropped drawing's image that had no file, which only its author saw.

**Cause.** An entry in `images` was taken for proof that the file is at the relays. With such an entry the new shape was also written at once, as a placeholder, and drawing it replaced the object that Excalidraw was about to give its size.

**Fix.** A page uploads every file that it did not itself read from the board. A file may so have several attachments, and a reader takes whichever comes first, which also fills the first user's placeholder. Images are updated in place. One with no file is written as a placeholder, and the indicator says "Loading images…" while one is awaited.

**Cost.** A file that is pasted again by a page that has not loaded it is stored twice.

**Tests.** Three in `web/tests/keeping.test.ts`.

**Rejected by reading.** Overwriting the entry would let a second, cut upload take the picture from shapes that had it. A random id for each paste would miss files that come with a dropped or pasted drawing.
