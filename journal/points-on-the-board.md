# Points are stored where they are on the board

A model tester moved a box as one user, aimed the free tip of its arrow as another, and pressed Undo as the first. The tip jumped 263 px. Aimed offline, it was lost under "Saved".

[Shapes merged by property](shapes-by-property.md), and we had taken Excalidraw's properties as they came. Its `points` count from `x` and `y`, which are the first point. So moving the bound end of an arrow
rewrote the origin and every point, and aiming the tip rewrote every point too. Either user's write carried the other's work, and a pair from two writers described a line that nobody had drawn.
Eleven of the first thirteen cases in `web/tests/geometry.test.ts` failed on that model.

## Options

Only the last was built.

| Option | Against it |
|---|---|
| Position, size and points are one property. | Nothing is ever displaced, but of a moved box and an aimed tip one is always lost. |
| The same properties, but a reshaping writes the origin too. | It mends Undo. The offline tip is still lost half of the time. |
| A box's four sides are properties, like a line's points. | A move by 300 px beside a resize by 50 px gives a box that is inside out, and an image loses its proportions. |
| Each point is a property in the board's coordinates, and the later write wins. | Moving a line writes every point, and so does moving a box for a bound end. That erases a placing which the mover never saw. |
| The same, and a placing outranks a move that did not know of it. | Chosen. |

## The rule

A user either *places* something by hand, or *carries* it along with a whole shape. A placing raises the property's rank to the clock's time, or past the highest rank seen. A move keeps the rank that its user saw.
So a move that knew of a placing has the same rank, comes later in the array and wins, and one that did not know loses. Ranks count from what was last drawn, and not from the document, since a placing can arrive in the middle of a drag.

Our first idea was a flag on the entry, with no number. Undo puts back the entry that a write replaced, and an old flagged entry would then beat every later move.
A counter would do for that, but a live drag writes 20 times a second, so the longer of two drags would win and not the later.

- **Bends** have fractional indexes, chosen at random between their neighbours. Numbering them by position would hand one user's bend to another when a third is added.
- **A turned line** stores its points as they show, and its angle only says how the selection box stands. Excalidraw turns a line around the middle of its curve, which moves with every point.
- **An elbow arrow's** corners are one property, since half of one route and half of another are not square. Its first and last segments are stretched to the ends.
- **A box** is rigid, so a resize writes its position and angle again, with the ranks that it saw. A label's growth does not. The next section says why it does not raise them.
- **Redo** leaves out a placing whose property someone has written since the Undo. The first version did not, and the old rank of a resize beat a move that came after its Undo.
- **Old lines** are not converted. Their `x`, `y` and `points` give each point that has no entry of its own.

## A resize beside a move

At first a resize outranked a simultaneous move or turn, so that its corner would stay. A model tester showed the price: one user resizes a box offline, another later moves it across the board and sees "Saved",
and the box jumps back when the first reconnects. Version 0.5 could keep both. No order of the two edits gives that result, and the resize had not asked for any position.

| Option | Against it |
|---|---|
| The resize outranks the move. | A saved move or turn is lost. |
| A resize leaves the position alone, as in version 0.5. | Undo of an earlier move carries off the resized corner. A drag of the top left corner changes the position, and so loses a move half of the time. |
| A move outranks the position that a resize writes. | Two resizes can end with one's position and the other's size. A resized group that is moved keeps its old spacing. |
| The same, and what a resize does to the position is a `shift` that is stored with the size. | Chosen. The result is that of resizing first and then moving. |

The position that a resize writes again beats whatever an Undo puts back, which is older. It loses to any move that it did not know of, since moves now raise their rank.

## A line's resize beside a move

Resizing a line at first placed its points. They then stayed when someone moved the line meanwhile, though the rest of its group went with that move. Only the last option was built.

| Option | Against it |
|---|---|
| A move is an offset of the whole line. | It carries off a tip that someone has aimed, which is the first bug again. |
| A shift for each point, each a property. | A point that one places while another resizes gets the place and the shift, and ends where nobody put it. |
| A move adds a small fraction to the rank, to beat the points that a resize writes again. | Of two moves the longer drag wins for a line and the later for a box, which tears a group. |
| One property `shifts`, tied to the points by marks, and a second number in the rank. | Chosen. |

A resize writes `shifts`, and writes the points again with the ranks that it saw. A move sets the rank's second number to the time. That gives the order that was needed: what an Undo puts back, the point that a resize holds, an unseen move, a placing.
A placed point gets a new mark, so no shift from before or beside that placing applies to it. The second number also makes the later of two moves win for a line, where the order of client ids used to decide.

A turn gives new marks too, so it overrides a simultaneous resize. Shifts that turn with the line would keep both, but a move beside a turn would then pair one's points with the other's angle, and bend the line.

## What it costs

Moving a line writes an entry for each point, where it wrote one. Other shapes move for 9 bytes more than before.

## Tests

`line-model.test.ts` plays three members on the store alone, and passed 5,000 histories of 40 steps. `random-geometry.test.ts` does the same with a mouse in Chromium.
Its first version failed for a wrong reason: it expected a bend to stay although the mover had seen it, and had then moved the line while offline.
On a loaded machine two of eight histories then left a line's end right on one axis only. A point is stored whole, so no merge could do that. The test had pressed before Excalidraw noticed the hover, and so had resized the line by its frame.
Forcing that state gave the same wrong place in one of the two, and the other's numbers fit it. The test now waits for the hover.

## What it deleted

The app no longer writes a line's `x`, `y` and `points`, though it still reads them on older boards. Commit fe0723de also deleted `mendHistory` and `noteRestoredWords`.
