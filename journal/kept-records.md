# What a reader keeps, and for how long

## Problem

A reader merges an edit before it is saved. That edit may then be lost with its relay, or turn out to come from a removed
writer. Fences and witnesses name chain hashes at positions that the reader has passed, and checking them needs those hashes.

## One window for all of it

Each log has a *confirmed* head, which three witnesses hold. Beyond it the device keeps the chain hashes and the merged
records. Three, because two of them are honest and will put the record under their fences; with two, one liar leaves one fence.

| Option | Why not |
|---|---|
| Keep every hash | 32 bytes an edit for ever, on every device. |
| Keep none, and reread a log when a fence needs checking | Every removal makes every member reread from the removed writer's last edit, which may be trimmed. |
| Store the window's hashes | More writes than needed. The device stores the confirmed cursor instead, and after a restart rereads at most about 24 s of records, which rebuilds the window. |

On changing relay the cursor steps back to what the new one holds. Kept records beyond that are exactly those to hand in.
At first the outbox waited for the whole backfill before deciding, which tied saving to catching up; the relay's heads are enough.

## What the simulator found

- **A fenced record behind one that does not count.** The reader had merged both and republished only the first. Nobody
  else could merge the second, for lack of the first. A record now stays kept for as long as one before it in its stream does.
- **A fence matched by name.** Once a head was confirmed its hash was forgotten, and the log's name stood in. A relay that
  told two stories has them under different names at different relays, so a newcomer counted edits that no other member did.
  Fences are now located by hash before anything is confirmed. Only one that arrives later still goes by name.

Reasoning about the first showed a third fault. A republished record, or one merged because another edit needed it, advanced
its stream on some devices and not on others, after which no snapshot could be confirmed. Streams now depend on the logs alone.

## Checking a snapshot

The second writer's document is already past the snapshot, so the two cannot be compared. Rebuilding from the previous snapshot
would download everything again, and equal documents do not have equal bytes. So it starts from the new snapshot, reads only the
records after it, and compares the result with its own board. That tests exactly what a newcomer will do.

Relays keep, of two snapshots, the one that covers more. The simulator lost a saved edit to that: a writer's snapshot held its own
large edit before the record had come back, and released the blob; a rival with the same cursor and without the edit then replaced it.
A snapshot now releases only blobs of records that it covers, and none is taken while a record waits for its blob.
