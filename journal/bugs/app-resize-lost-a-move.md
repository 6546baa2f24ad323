# A resize lost a move, Redo lost a point, and a turned arrow left its box

**Found by** a model tester of the change that stored [points on the board](../points-on-the-board.md), with two users in Chromium. The first two were never released.

| How it showed | Cause | Fix |
|---|---|---|
| One user resized a box offline, and another moved or turned it. The saved move was gone once they met. | A resize outranked the position and the angle too. | A move outranks the position that a resize holds, and the resize's own displacement is stored with its size. |
| One user placed a line's end while another moved the line. After the first one's Undo, Redo did nothing in half of the cases. | Redo gave way to any entry that came later in the array, and the move that had lost could be one. | It gives way only to entries that arrived after the Undo. |
| A turned arrow stayed behind when one user moved its box and another changed the arrow. | Only upright arrows followed their targets. | A binding notes where the end shows, and every arrow follows. |

**Tests.** `web/tests/geometry.test.ts`, `random-geometry.test.ts` and the last in `line-model.test.ts`.
