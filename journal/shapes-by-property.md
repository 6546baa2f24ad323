# Shapes merge by property

In 0.3 each shape was one value in a map. Of a move and a colour made at once one was lost, a label lost its box's link to it and became invisible, and a drag of
3,000 shapes sent every shape whole, many times: 45 MB, which each newcomer downloaded.

## Four ways to keep them

[`shapes-by-property.mts`](shapes-by-property.mts) builds each on a plain `Y.Doc`, with 3,000 rectangles. The first three are sketches of the storage alone, and the last is the app's own store.
Sizes are in KB. The time is the median of five loads after 100 drags, in Node on a busy machine.

| Model | As made | One drag sends | After 100 drags | Load | Then all deleted |
|---|---|---|---|---|---|
| Whole shapes, as in 0.3 | 923 | 866 | 3,918 | 594 ms | 3,080 |
| A `Y.Map` for each shape | 1,594 | 100 | 7,616 | 1,605 ms | 102 |
| A record, and a map of changes | 923 | 165 | 4,044 | 584 ms | 3,170 |
| A record, and an array of changes | 923 | 123 | 1,046 | 57 ms | 96 |

A map for each shape is the usual answer, and ages worst. A map keeps a marker for every value that it has replaced, and markers of different keys never merge. Neighbouring deleted
entries of an array merge into one. The array also leaves the records of 0.3 as they are, so old boards need no conversion. Dragging everything at once is its best case, since the deleted entries are
all neighbours; scattered edits were not measured. It costs a pass over all changes at each write and read.

## What is worked out, and not stored

These were reasoned about, and only the choice was built.

- **Bindings.** Excalidraw stores a link at both ends. A shared set at the box's end would merge, but could still disagree with the arrow. Only the arrow's or label's end is stored.
- **Places of labels and arrow ends.** A device that repaired them after a merge would write in answer to a write, and a viewer could not repair at all. Each member computes them.
- **Order.** Two people who draw at once pick the same index, and Excalidraw renumbers ties differently for each. Ties go by id, and renumbering is written only when a user restacks.
- **Words.** A lock on a text cannot work offline, so each text is a `Y.Text`. It is at the document's root, so that two people who make it at once get the same one.
- **Undo.** Excalidraw's own puts back whole values, and never hears of a pasted image. Yjs's replaces it.

## The download did not follow

A drag fell to 116 KB in the browser, and we expected snapshots to do the rest. They did not: after 21 moves a newcomer downloaded 3.26 MB for a board of 0.89 MB, and no snapshot came.
An edit over 48 KiB travels as a blob, and leaves one small record in the board's log. Relays counted records, so they would have waited for 5,000 such drags. A reader, too, weighed a snapshot against a count of records.

Those blobs now carry a mark in their stream id, as a snapshot's do. A relay adds up their bytes since a snapshot was last begun, and asks for one when they outweigh the last.
The first version let a single import call for one. That doubled the upload for nothing, and in a simulator test the 50 MB snapshot made another board's edit late.
So the largest edit is left out of the sum, and the rest must outweigh it too. A newcomer takes any snapshot that frees blobs. The writer could have counted instead, but that was not built: it would miss other writers' edits, or need the same stored count on every device.
The mark tells a relay which blobs are edits and which are attachments.
