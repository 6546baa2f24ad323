# A line missed a move if someone resized it at the same time

**How it showed.** One user resized a group while another moved it. The boxes had both changes, and a line or free arrow stayed behind.

**Cause.** A resize placed each of the line's points, and a placing outranks a move that did not know of it.

**Fix.** A resize stores [shifts beside the points](../points-on-the-board.md#a-lines-resize-beside-a-move).

**Tests.** "a line goes with its group" in `web/tests/geometry.test.ts`, and random histories in `line-model.test.ts` and `random-geometry.test.ts`.
