# Leaving a board while it was saving lost the work

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** "Your boards" or Back, while the indicator said "Saving…", lost the last edits with no question: after another tab froze, with storage full, or just after a photo was pasted.

**Cause.** Only the link asked, and only about the canvas's own unwritten work. Back changes the address without any event that can be cancelled. The binding's last write also ran after Excalidraw had emptied its scene.

**Fix.** The address no longer closes a board by itself. `App` keeps showing one whose work is not on the disk, says so, and goes on as soon as it is. The user may stay, or leave anyway. The last write now runs before Excalidraw unmounts, and a title that is being typed is submitted.

**Cost.** Leaving waits for one write to the disk, or online for an image's upload.

**Tests.** The first two in `web/tests/keeping.test.ts`, with blocked writes and with a full quota. Both fail on the app of 6dba9c2.
