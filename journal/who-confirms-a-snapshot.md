# Who confirms a snapshot when one writer works alone

## The problem

Relays trim only under a snapshot that a second writer has checked, and they asked only writers with the board open. The usual
board has several writers and one at work, so it was never trimmed. Each unconfirmed snapshot also left its blob behind.

## Options

Argued through; only the last was built.

1. **Let the author confirm after a long wait.** It bounds the disk whatever the others do. But the check is there for an author
   whose document has silently lost something, and that author confirms its own mistake.
2. **Give newcomers unconfirmed snapshots, and trim nothing.** Opening is quick, but the disk still grows, and a newcomer that
   started from a wrong snapshot would later confirm the next one.
3. **Ask a writer that is connected with the board closed.** Every member's device already subscribes to hints for all its groups.

The third keeps the promise whole. The device opens the board with a document of its own, hides its events, checks the snapshot
once it has read the board, and closes it. It pays for one download, and later only for what is new. A relay first waits a few
seconds, since it cannot see whether a writer at another relay has the board open.

If no second writer ever connects, the log still grows. Snapshots then come at doubling distances, so that their blobs add at
most as much again.

## A full group

Over its quota a group could store nothing, not even the edit that removes an attachment or the snapshot that frees it. Now
attachments stop at the quota, edits an eighth later, and snapshots at twice the quota. While it is over, any edit prompts
a snapshot, one at a time.

A relay cannot tell a snapshot's chunks from an attachment's, so their stream id begins with two fixed bytes. Giving the
device that was asked a pass for a minute needs no mark, but its stuck upload would slip through each time. Letting the relay name
the blob would let a lying one name an attachment's.

## Not trimmed

Mailboxes and intents grow with the number of membership changes, as epochs do, which newcomers need. A finished log leaves
about 43 bytes of head for each crash of a node that took edits for the board. None grows with edits.

## Measured

`cargo bench -p tessellate --bench long_history -- 1000000 1000 alone`, on a busy machine: a relay's table ends at 1.3 MB for a
board of 1.0 MB, and a newcomer takes 0.17 s. But one that came at the very end of the burst of edits took 16 s, where with both
boards open it takes 0.2 s. The checker has to verify every record since its last visit, and falls behind a writer at full speed.

## Keeping up with a burst

Four things kept the checker behind (4ebea61).

- It closed the board after each check, and started again for the next. It now lingers for 3 s.
- A check reads all that follows the snapshot a second time. Far behind, it now makes a fresh snapshot, which the busy writer can confirm at once.
- The relay gave writers with the board open 4 s to confirm first. That is cut short once there are records enough for four more snapshots.
- Snapshots that were overtaken during their download stayed on the device for ever.

At e67c860, in three runs on eight quiet processors with three newcomers each, the slowest one straight after the millionth edit took
0.25 to 0.31 s. The worst moment is earlier: straight after the first burst, of 90,000 edits, one newcomer took 2.3, 0.3 and 2.1 s.

## Ten times the board

One run of `long_history -- 10000000 10000`, on a busy machine:

| Edits | The board | Newcomer, at once and later | A relay's table | All its files | Its memory | The devices' memory |
|---|---|---|---|---|---|---|
| 1 million | 1.4 MB | 0.18, 0.14 s | 1.8 MB | 96 MB | 43 MB | 196 MB |
| 10 million | 11.0 MB | 1.55, 1.83 s | 21.8 MB | 130 MB | 64 MB | 1,389 MB |

For eight times the board, time grew 9 and 13 times. A new snapshot is due after records of about its own size, so what a newcomer replays
is proportional to the board, but lies anywhere between none and that much. One run cannot tell that from slightly faster growth.
The board itself grows here by a byte for each edit, since Yjs keeps a mark for what is overwritten. The records came to over 1.4 GB.

## A board that falls quiet

Under load, 8 of 16 runs of the closed-board test had not trimmed after 50 s. Only a new record or subscriber made a relay look
at a board again. So if the edits outran the snapshot being made and then stopped, or a question went unanswered, nobody
was asked again. Every question now sets a timer for another look, and 28 of 28 runs then passed within 24 s.

## A snapshot that only one user has signed

A board that one user wrote alone and then shared is trimmed under a snapshot that no second user saw, so newcomers must take it.
They took it whenever their own relay said that it had trimmed. One editor's wrong snapshot and one lying relay then gave that relay's readers a wrong board.

| Option | Against it |
|---|---|
| Move to a second relay, and see whether it has trimmed too | Working alone and then sharing is the usual story, so most newcomers would leave the nearest relay. |
| Witnesses say how many records they have dropped | An older, sound snapshot explains that number as well. |
| Witnesses name the snapshots that they call confirmed, and two must name this one | Built. Such a board cannot be opened while only one relay is in reach. |

The device asks for witnesses on opening a board anyway, so it costs no message, and only such a snapshot waits for the answers.
Routine answers and untrimmed boards leave the list out. Both vouchers are counted from signed answers, since a gateway may use another relay's owner.
