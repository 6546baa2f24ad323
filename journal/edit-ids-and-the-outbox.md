# Edit ids and the outbox

## Problem

An edit should leave before the device's own disk has it, a backlog should shrink to few records, and a device may be
copied or lose its last writes. No id may ever stand for two contents.

## Merging a backlog

| Option | Verdict |
|---|---|
| Fold later edits into the last unsent entry | Wrong. Entry 7 is stored as {A}, grows to {A, B}, is sent, and the write is lost. After the restart 7 is {A} again, and readers differ by which they saw first. A copied disk does the same with no crash. |
| Number edits only when they are sent | Sending would wait for the disk, and apps could not name an edit when they make it. |
| **A record holds a range of ids** | Each id keeps its content, and a record is their union. Yjs ignores what it has, so ranges may overlap. The count is in the clear, which shows relays how many edits were merged. |

## "Saved" is a prefix

At first each edit was saved on its own two receipts. The simulator found a relay that swallowed edits 10 to 12 and
honestly saved 13. The author was then removed, so no reader could ever merge an edit that had been shown as saved. Receipts
say that a relay holds all that the origin held, and a lying origin chooses what that is. Now an edit is saved only
when those before it are.

The same origin could still swallow the records of others that an edit builds on. The author notices at the next round
of witnesses and hands them in elsewhere, so that loses something only if the author vanishes first, as did theirs.

## Receipts are stored

They were first kept in memory, on the argument that two honest signers also write two fences. With one liar, a removal
and a restart, the simulator turned a saved edit into a refused one. They now go into the turn's batch. Showing "saved"
does not wait for that sync, which would put the device's disk on the path of every edit.

## Oversized edits

They go as a blob, and the stream holds a pointer that is sent once the blob is saved. Giving the large edit a stream
of its own would let later edits pass it, but those may build on it, and would be called saved while nobody could apply them.
