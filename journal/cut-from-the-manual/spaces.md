# Cut from spaces.md

These reasons and details left [the page](../../docs/spaces.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## In the npm package

**`board.rename(title)`.** Renames a further board, also offline. Of two titles that are given at once, all members keep the same one.

## The list

**`id`, `title`.** The title is empty if an editor with changed code has removed it from the group's index. The board stays on the list.

Once such a board is unread, its date moves again only when the device next connects.

## Keeping boards current

Copies of a board that keeps changing come 5 s apart for each megabyte of it.

## Trash and purge

If one member trashes a board while another takes it out, it stays in the trash.

The title is erased from the group's index like any deleted content.

A call that names a board which the device cannot find purges none. Boards that are purged already are passed over.

## Detaching a board

Someone who leaves the space leaves there too, once its device has heard that. Guests are not affected, but a removal always ends that group's links.

If a removal cannot be made there, as by an admin who has been demoted there, it fails and names the group. Any admin can then ask for the same removal again, which takes the user out there although the space answers `not-found`. That also mends a removal or a leave whose device was lost halfway.

Their offline edits are saved on the old board, or kept as refused if the command line had postponed them.

Guests see no version from before they joined. A version that was closed to some of the space's members is open only to the admin who detached the board, and one that was closed to that admin stays behind.

## Subdocuments

`saveState` and `whenSaved()` cover the subdocuments, even those that have been unloaded since, or were edited in another tab or before a restart. `space.discardRefused()` erases their refused edits. Their `reset` and `error` events come from the outer provider.

A subdocument to which the app gives a provider of its own, before or in the same tick as it loads it, is left to that provider, with all that is inside it. If that provider is for another board than the `guid` names, the outer one never takes over, and edits are `refused` while the subdocument has none. A new outer `Y.Doc` knows of no earlier provider. If the outer document has several providers, each syncs the other subdocuments by itself.

`autoLoad` is ignored for a subdocument that lies inside itself.

## Limits

A device that knows of 10,000 boards refuses to make another. If relays find the limit passed, the new board's edits stay on the device, and the client emits `delayed`.
