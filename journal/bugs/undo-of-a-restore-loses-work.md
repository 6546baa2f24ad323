# Undo of a restore lost a colleague's changes

A model tester restored a version and undid that. A colleague moved and coloured a shape, and after Redo and Undo both were gone. A stroke that had crossed the restore came back with 16 of its 52 points.

Changes to a shape that a restore has taken off are moved to a version within seconds, so that guests cannot read them. Undo knew nothing of that, and the mover deleted them even if the shape had come back meanwhile.

The mover now looks again before it deletes, and notes the ids in the array `moved-changes`. The restorer's page remembers those changes, and puts them back in their old places once its Undo has brought the shape back. Their author can still undo them. A stroke that was written anew is left alone.
Our first idea was to add every such deletion to the restore's step. That cannot tell a move from the author's own Undo, and misses a move that crosses the Undo.

The tests are in `web/tests/app-undoing-restores.test.ts`. It costs three numbers in the document for each moved run. Changes that a page of 0.8 has moved stay only in their version.
