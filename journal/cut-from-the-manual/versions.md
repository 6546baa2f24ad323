# Cut from versions.md

These reasons and details left [the page](../../docs/versions.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Restoring

Letters that have come to follow another embedded type are replaced too, as Lexical needs.

A later restore can reuse a copy for other words that read the same, so two copies of one original may both belong.

A later format keeps its end. An XML element with later work in it takes the place of the version's, unless its parent is plainly a list. A value of a map that has yet to arrive wins too, for all but about one writer in 2,000.

Restoring is an ordinary edit, made once the board has been read from a relay. Offline, Rust and the package restore a version that the device has, and edits that it has not read stay. It deletes what the version lacks, and inserts a copy of what the board has lost, in maps, arrays, formatted text and XML at any depth.

Restores of a synced board take turns, so the second of two finds the first one's copies. That costs a saved edit and a sync, and up to 30 s if the first one's device vanishes.

Restoring 10,000 shapes takes [about a second](../versions.md#figures).

Removing one frees it only once no version holds it, and until then those who may see such a version can still read it.

Restoring brings them back under their old ids, also against a removal from an open board that had not heard of the restore.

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

A restore takes its turn by saving a *bid* there, and goes ahead if a sync shows no other.

## Who can see a version

Honest relays refuse the rest, and they refuse newcomers the removed attachments that only such versions hold.

A version counts as made when its maker last synced. So a newcomer may not get an automatic one from the first edit after its joining.

## Limits

Versions count against the group's quota, and a full group gets no new ones. Neither they nor what they hold count against edits.

After offline edits it does so at the next sync, with those edits.

An unfinished upload waits for its maker to return. Other writers give an automatic version up after 90 days, and a named one once its maker may no longer write.

Making or ending a version, or adding an attachment, marks the board as unread on other devices.
