# Cut from versions.md

These reasons and details left [the page](../../docs/versions.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Restoring

Letters that have come to follow another embedded type are replaced too, as Lexical needs.

A later restore can reuse a copy for other words that read the same, so two copies of one original may both belong.

A later format keeps its end. An XML element with later work in it takes the place of the version's, unless its parent is plainly a list. A value of a map that has yet to arrive wins too, for all but about one writer in 2,000.

## How it works

The board's *catalogue* lists its versions, and for each attachment the first version that holds it and the versions that were made without it. Changes to it follow the Yjs content of an edit, where libraries stop reading, so they are saved, synced and folded like any edit.
Adding an attachment makes an edit which says that no version holds it yet. One edit announces a version, and names the attachments that have come and gone since the last. A second lists it once its blob is saved. Releasing the blob ends it. A deletion also names the version, and so ends a blob that another admin has opened meanwhile.
The first also has short hashes of the strings in the board that look like ids of unknown attachments, and the version holds those that turn up later. Once over 16,384 such strings have left the board, a version may add only 256, beginning with those that have the check digits of an attachment's id.
A version's id leads to such hashes of the attachments that its maker knew to be removed, and no other removal takes one from it. All these hashes stay until the board has no version.
A device gives up a refused version, or the upload of a removed attachment, only after a fresh sync has shown that the version is not listed, or that none holds the attachment.
If a running copy of the device lists a named version just then, that copy uploads it again, and waits for room.
If its maker loses the right to write first, a named version stays on the device as refused work. It goes out once the user may write again, unless the app has discarded it.

A restore saves a *bid* in the catalogue, syncs, and goes ahead if no other bid stands. Of two that meet, the higher gives way.

A snapshot's notice releases no attachment that a version holds. If a remover did not know of such a version, the snapshot's writers first correct the removal's note by an edit. Writers of release 0.6 do not, and a reader's [audit](../../docs/snapshots.md#auditing-a-snapshot) then objects.
The notice lists up to 1,024 of those attachments as *holds*, each with the last epoch whose newcomers may read it. Further ones, up to 32,768 in all, lie beside the snapshot's chunks.
Restoring or opening a version posts a *disclosure*, which raises those epochs until the next snapshot does.
