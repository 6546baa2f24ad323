# Undo of an Alt-drag split another user's shape

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** One user Alt-dragged a copy of another's labelled box. The other recoloured the box that had stayed, and added to its label. Undo lost the colour and split the label.

**Cause.** Excalidraw moves the original and leaves a copy in its place. The box that stayed was therefore the dragger's new shape, which Undo deletes.

**Fix.** `whiteboard/copying.ts` trades the ids of each pair, and every reference to them, before anything is written.

**Cost.** One pass over the scene for each Alt-drag.

**Tests.** "Undo of an Alt-drag takes back only the copy" in `web/tests/gestures.test.ts`. It fails on the app of 6dba9c2.

**Wrong turn.** After the first version the copy stopped at the first step of the drag. Excalidraw goes on only while the shape that was hit is selected, so the trade now tells it that the selection was hit.
