# A restored image turned into a placeholder

**Found by** a model tester of 230106d0, in Chromium.

**How it showed.** Bo erased the board, and his line dropped 0.4 s later. Ada restored. When Bo returned, the image became a placeholder under "Saved".

**Cause.** Bo's page had seen its deletion saved, and had freed the attachment and deleted its entry in `images`. Both waited in his outbox. To Ada's restore the entry was still there, so it copied only the shape.

**Fix.** The app already had the rule that whoever makes a shape of a file stores that file itself, and a restore had escaped it. It now stores each file that it brings back and that the board lists without a shape.
Storing every file of the version would double a board's images with each restore. Where the entry has gone, the removal has arrived, and the restore brings the attachment back.

**Test.** `a restored image outlasts the late clean-up of its deleter`, in Chromium.

**Cost.** One more upload of each such image.
