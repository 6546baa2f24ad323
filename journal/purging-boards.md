# The trash, and purging boards

## The trash is content

It is a second map in the group's index, beside the titles. So it works offline, for editors, and with no feature, and release 0.7 ignores it.
Making it a change of the group would have cost a majority for an everyday action, and told relays what is in it. A trashed board stays writable, since nothing could stop an offline edit anyway.

## Where the purged boards are listed

Relays must refuse a purged board for good, also one that was away for months and starts from a checkpoint.

| Option | Why not |
|---|---|
| A list in the roster | 16 bytes a board in every Welcome and checkpoint, for ever. |
| Only a row at each relay | A relay that skips epochs would have to take a peer's word. |
| List the live boards instead | Making a board would need a commit. |
| **Pages that are chained by hash** | Chosen. The roster holds one hash and a count. Pages travel as chapters do, so no message is new. |

A newcomer still fetches 16 bytes for each purged board, which is why a group can purge only a million.

## A device believes only the epoch

`Refusal::Purged` names the relay's epoch, and only makes the device catch up. One relay's word would otherwise be enough to have a device erase its copy.

## Only the owner purges an owned space

At first any admin could, which undid the owner's 30 days to take back a deletion. Letting admins purge what has been in the trash for 30 days cannot be enforced: the trash is content, which relays do not see and any editor can date as it likes.
Keeping purged boards for 30 days would need a third state at relays and an intent to undo it. The rule that was chosen is one comparison, and admins still have the trash.

## A purge that waits

A purge was signed at the call and sent whenever it could be. So one that waited offline, or for a majority, erased a board that a colleague had brought back and worked on meanwhile.
Relays cannot judge that, since the trash is content. So the device notes which of the boards were in the trash at the call, syncs the index just before it signs, and is refused as `superseded` if one has left. That costs a sync of the index for each 2,048 boards.

Purging the rest would be kinder to a long list, but a change has no way to say that it was done in part. A board that is brought back after the signing, or by a device that is offline, is still purged.
The test is `a_purge_that_has_waited_erases_no_board_that_was_brought_back_meanwhile`.

## Devices of release 0.7

They cannot read the intent. Waiting until all have said that they can would let one lost laptop block every purge, so a purge accepts version 6 and leaves them behind, as naming an owner does.

## Figures

| Local relays, debug build, busy machine | 10 boards | 10,000 boards |
|---|---|---|
| Trash or untrash one, until saved | 11 to 47 ms | 9 to 45 ms |
| Purge one | 48 ms | 110 to 210 ms |
| Trash all | 48 ms | 1.1 s |
| Purge all | 49 ms | 2.4 s |

At first the last took 11 to 21 s, and nodes called themselves slow. Each board asked the store for its blobs, and each such listing walks all that has changed lately. Now one listing serves many boards.
