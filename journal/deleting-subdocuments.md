# Why deleting a subdocument leaves its content

A subdocument's content is a board of its own, which its `guid` names. The outer document holds only a reference, so deleting that leaves the board readable, even for a newcomer.
`a hire cannot read a subdocument that was deleted` shows it, and is expected to fail.

We asked whether the provider could delete the content by an ordinary edit, so that a renewal would keep it from newcomers. Each option that is within reach loses or hides live content. We built [one](#shelving-the-content-in-a-version), and it failed.

## What a provider cannot know

Yjs has no move. An app moves a subdocument by deleting one reference and making another with the same `guid`, and Undo does the same. Neither carries content: the new `Y.Doc` is empty, and is filled from the board.
A `guid` may also have several references at once. So a deletion looks just like each of these:

- The first half of a cut and paste, or a step that will be undone.
- The removal of one of two references. The other may be in a board or a subdocument that this device has never loaded.
- The loser of a race with a member who is offline, and has moved or copied the reference.

## Options

| Option | What it loses |
|---|---|
| Empty the board when the reference goes. | The content, in all three cases. |
| Also keep the content in the deleter's memory and copy it back, as the app does with [shapes](deleting-shapes.md). | The content in the last two cases, unless the deleter is still there and sees the new reference. Shapes get by because a deletion beats every concurrent change, and here the new reference stands. Copies also have new ids, so a concurrent edit inside a nested type would go with the old type, and the app's own Undo inside the subdocument would stop working. |
| Empty it before a share, after a search of all the group's boards for references. | The content in the first and last cases. A hire would also have to read up to 10,000 boards. |
| Empty it after a grace period. | The same, for a member who is away for longer. Newcomers could read it meanwhile. |
| Seal the board with a key that is derived from the `guid`, so that the reference is the only way in. | Nothing, since each reference brings the key. But a `guid` need not be secret: apps choose names such as `page`, or use it as a map's key, which Yjs keeps after the deletion. Writers could no longer confirm a snapshot of a subdocument without finding its reference. |

Only the app knows that a deletion is final. It can delete the content first, as the manual says.
`a subdocument that is deleted in one board is whole where another board has it` guards against the first option.

## Withholding in place of deleting

A sharer could [present](presenting-snapshots.md) an empty snapshot of a subdocument whose reference is gone, which destroys nothing. But after an Undo, a paste or an offline move, the newcomer would see an empty page where others see text, and be told that it is synced.
Its own folds would then lack that text too. That trades a leak for a wrong answer, so it was not built.

## Holding in place of withholding

Relays could [hold a newcomer](holding-a-links-guests.md), and tell it that it waits. A deleter could mark the subdocument's board as detached, and any earlier writer that loads it could take the mark off. That loses nothing and gives no wrong answer.
It was not built, for three reasons.

- A subdocument with a second reference would be closed to every newcomer until an earlier writer happens to load it. Relays cannot ask for that, since no writer can tell whether a reference is left. For a page that nobody opens, the wait has no end.
- A provider of 0.6 would never take the mark off, not even after its own cut and paste.
- A deletion's announcement ends with the first snapshot that covers it. This mark would have to outlast snapshots, trims and refills, so it would be part of every notice, and writers of 0.6 could not confirm those.

## Shelving the content in a version

No newcomer can read an earlier version. So [the patch](shelving-subdocuments.patch) has the deleter save the subdocument as a version, empty its board and leave the version's id there. Any writer that loads it has a reference, and restores that version.
With it `a hire cannot read a subdocument that was deleted` passes, and a writer reads a subdocument that has a second reference. But a viewer who loads that reference is synced and sees an empty page, until a writer happens to load it too. By reading, so do newcomers and every provider of 0.6, and an offline deleter cannot save the version.
That trades the leak for a wrong answer after a plain cut and paste, so it was not kept.

A fix needs a reference that carries a secret key to its board, which an app's own `new Y.Doc({ guid })` does not, or a call by which the app says that a deletion is final.
