# Changes to a shape that a restore takes off

Such changes are now [kept in a version](#keeping-it-in-a-version). The sections before that one describe a fix that was taken out before any release, because it [brought back what people had deleted](#why-it-was-taken-out). Its code is in [a patch](changes-during-a-restore.patch).

## The problem

A model tester drew a stroke while another user pressed Restore. It vanished at pen-up under "Saved", and "Before restoring" had 12 of its 71 points. A move or a new colour was lost the same way.

A restore [spares the ids that "Before restoring" lacks](bugs/app-restore-wipes-later-work.md). But a shape is several items, which only the app knows to belong together: its entry in `shapes`, its changes, its words and its label. The late change was spared, and the rest was deleted. That can happen in three orders.

| The change | What became of it |
|---|---|
| Reaches the restorer during the upload | It stayed in `changes`, without a shape. |
| Crosses the restore, or is made offline | The same |
| Is written after the restore has arrived, as the rest of a stroke or a drag is | The store dropped it, since the shape was not there. |

## Options

Only the last was built.

| Option | Why not |
|---|---|
| The restorer spares the whole of a shape that has a late change | It covers only the first order. |
| Leave the shapes in the document, hidden | Guests could read all that a restore has taken off. |
| Write the whole shape with each change | Every edit pays, and two people's changes to different properties no longer merge. |
| Bring back any shape that has a change and no entry | Undoing the making of a shape leaves others' changes too. Yjs does not say who deleted an item, or why. |
| Keep the late work in another version | It piles up versions that only an admin can delete, and the stroke still vanishes under the pen. |
| **The restore lists the shapes that it takes off, and a change to a listed shape brings it back** | Built, and taken out |

The list costs an id for each shape, as `erased` does. The restore takes out every change to those shapes that a version has, so any that is left is late work.

## Who brings it back, and from where

The copies are those of a deleter's Undo, and are noted alike. So two pages that both act leave the words once, and the shape's maker can still undo it.

- **From memory,** by the restorer's page and by the changer's. That comes before the canvas is drawn, so nothing leaves the changer's hand. If every open page did it, a board with 100 editors would get 100 copies, and 100 uploads of an image.
- **From "Before restoring",** by any editor's page when it syncs. It covers a change that was made offline on a board that was then closed. Images are stored again from what the version holds.

The version alone would have been one mechanism and not two. But the shape would be gone for as long as the download takes, and a restore may have no such version.

## What would have passed for late work

These were found by reading.

- The restore used to append copies of a text's changes, to keep its place for words that are being typed. Those came last in the array, so they would also have beaten a new colour. They are now folded into the place.
- A version may hold a change without its shape. The restore deletes it.
- An Undo after the restore puts back the change that its step had replaced. It now leaves listed shapes alone.

## The patch's tests

`restoring-model.test.ts` plays the three orders for a move, a colour, points and a label, by the restorer and by another. With the list left empty, all three fail. Its random histories passed 120 of 120 seeds.
`app-restoring.test.ts` has the stroke in Chromium, and an image that is moved offline with both boards closed.

## The patch's limits

- A restore by another program, or by the app of release 0.7, lists nothing, and takes such a shape off as before. A page of 0.7 also still drops a change that it writes after the restore has arrived.
- A change stays without its shape if both pages have closed and "Before restoring" is deleted, or was never made.
- A second restore takes out a change whose shape nobody has brought back yet.
- A page that hears of the restore and of earlier deletions in one update brings the shape back as it last saw it.
- A page that has not loaded an image brings its shape back from memory without storing the file again. If neither page has it and the restorer has freed it, only the version has the picture.
- A deletion that reaches the restorer during the upload is overruled, if the version has what it deleted.

## Why it was taken out

A model reviewer showed in Chromium that a guest who was invited afterwards read words that had been deleted and saved. Release 0.7 has no such leak.

The rescue copies all that a page, or "Before restoring", last had of a shape. But Yjs keeps deletions as one set of ids, so an item that the restore deleted looks the same as one that a person deleted too. The limits above name two such orders, and we wrongly took them for harmless. The random histories never deleted anything.

| Case | What came back |
|---|---|
| Words are cut across a restore, which also changes the text's width, and the deleter closes the board. | The whole old text |
| Words were cut and saved long before. Somebody who has been offline since then moves the text. | The cut words |
| A link is removed across a restore. | The link, in `changes` |
| A stroke's maker undoes it across a restore and closes the board, and another moves it. | The stroke |
| A stroke is deleted between two restores, the second of which drops the deletion's entry, and another moves it offline. | The stroke |

Each case is now a test in `restoring-model.test.ts`, which fails with the rescue and passes without it. `app-restoring.test.ts` plays the first two in Chromium.

| Way out | Verdict |
|---|---|
| Rescue only strokes and plain shapes, without words, labels or links | The last two cases have none of those, and a stroke can be handwriting. |
| Let only a shape's maker rescue it, from its own page | It knows its own Undo, so this may be the way to save the stroke under the pen. By reading, the last case still leaks. It was not built. |
| Record each deletion apart from Yjs's set, where no restore drops it | Pages of 0.7 write no such record. It was not built. |
| **Take the rescue out** | Chosen. It loses one late change, as 0.7 does, and shows nothing to anybody. |

## Keeping it in a version

Every leak came from copying old content to the board, where later guests read it. So now nothing is copied there. "Before restoring" has the shape and the board has the late change, and together they make the version "Changed during a restore". The late change then leaves the board.
The new version takes the old one's epoch and tick. So the same members see it, and it holds the same images. A version of the changer's own board would have needed its page to be open, and could show a newcomer what that page had missed the deletion of.

- The restore lists what it takes off, by the id of the version that it kept. Later restores carry the lists over, so a change may come days late.
- The store writes a change to a listed shape, where it used to drop it.
- The author's page makes the version 2 s after its last change. So does any writer's page that opens the board, one that is about to restore, and the restorer's after 10 s. If every open page did, a hundred editors would make a hundred versions.
- A stroke or a line that is still under the pen is written anew, from the canvas. That is its maker's work of this moment, which nobody has deleted.

We had turned versions down because they pile up. One comes only of a restore that crosses a change, and that is cheaper than a leak. The five tests of deleted words pass unchanged.

### What is left

- A restore by another program or by release 0.7 lists nothing, and one without "Before restoring" has nothing to build on.
- Only members who can see "Before restoring" can make the version, or see it.
- The change is readable on the board, without its shape, until one of those pages has kept it.
- Two pages that open at the same moment make two versions.
