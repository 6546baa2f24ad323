# Cut from sdk.md

These reasons and details left [the page](../../docs/sdk.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## A first program

A large attachment need not fit in memory. `board.add_attachment_from(file).await` takes any `AsyncRead`, and `board.saved_share(id)` says how far its upload has come.
`board.attachment_stream(id, range)` gives a stream of pieces, each checked against the id, and downloads little besides that range.

## Doing and waiting are separate

If edits that were saved are missing, a faulty writer may have made a wrong snapshot. Devices that have read those edits object by themselves. For a day any member can also call `board.recover()`, which [undoes it](../../docs/snapshots.md#undoing-a-snapshot).

## Events

**`Changed`.** Mark a closed board as having news: another device's edit that the app has not seen. It is repeated at each connection until the board is opened.

## Rules

An edit inside a subdocument fails, since a board carries one document.

## Storage and transport

So does a missing row, or a database that lacks writes which were synced. A device that has reached its relays opens only with a file of that federation.
