# What the context menu did to many shapes was not saved

**Found by** a model tester of 6dba9c2, whose part was the whiteboard app in Chromium.

**How it showed.** Duplicate or Delete on 30 shapes, by right click, was not written until the next left click. Back lost it, and Undo did nothing meanwhile.

**Cause.** Excalidraw sets `cursorButton` to `down` for any button, and back only for the main one. We took that for a drag, and a drag of over 20 shapes is written when it ends.

**Fix.** `whiteboard/pointer.ts` ends the press when a menu opens, another button comes up, the pointer is cancelled, or it moves with no button held.

**Cost.** None.

**Tests.** "what the context menu does to many shapes…" in `web/tests/gestures.test.ts`. It fails on the app of 6dba9c2.
