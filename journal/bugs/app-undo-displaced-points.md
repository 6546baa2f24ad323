# One user's Undo or move displaced another's tip, bend or corner

**Found by** a model tester of 9551f289, whose part was the whiteboard app in Chromium.

**How it showed.** One user moved a box, and another aimed the free tip of its arrow. The first user's Undo sent the tip far away, and a tip that was aimed offline was lost.

**Cause.** A line's points counted from its origin, and a box's corner from its position. Each was written and undone alone.

**Fix.** [Points are stored where they are on the board](../points-on-the-board.md), and a placing outranks a move that did not know of it.

**Tests.** `web/tests/geometry.test.ts`, `random-geometry.test.ts` and `line-model.test.ts`.
