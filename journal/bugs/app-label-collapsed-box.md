# An open label collapsed its box, and the two screens differed

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** One user had a box's label open while the other made the box taller. It was then 35 high for one and 300 for the other, and both said "Saved". Opening the label after the resize collapsed the box for both.

**Cause.** Excalidraw remembers a box's height from the first time that its label is opened, and forgets it only on a local resize. It shrinks any taller box to fit the text. It did so inside our `updateScene`, and we took the scene after that call as what the document says.

**Fix.** What counts as agreed is now taken before `updateScene`, so a height that Excalidraw changes in answer is written like any edit. And when a height comes from the document, `keepNextHeight` makes Excalidraw remember that one.

**Cost.** The remembered heights are not exported. The only way in is that Excalidraw takes the height anew when the text area's font size differs from the text's, so this rests on its internals. The test fails if an upgrade changes them.

**Tests.** "a box keeps the height that one gives it…" in `web/tests/gestures.test.ts`. It fails on the app of 6dba9c2.

**Rejected by reading.** Putting the height back after each shrink cannot work, since every update of the scene shrinks it again in the same call. Writing everything that Excalidraw changes in answer could loop, as it places an open label by its own arithmetic.
