# Cut from storage.md

These reasons and details left [the page](../../docs/storage.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Writing

An append that does not continue its log stops the node here, before it is durable.

While it is 24 runs behind, each flush waits up to a second for it, and at 200 until it has made room.

One fsync therefore serves every group, and a board's records can be read together: a read asks the disk for up to 32 of those values at once. If the disk falls behind, the node tells devices to retry, and after 2 s it stops copying records from its peers, so that memory stays bounded.
A deleted group is erased at about 5,000 attachments a second, also across restarts. So are shards that the node has [handed over](../../docs/consensus.md#moving-a-shard).
A node whose disk falls behind takes no more records. Once another 256 MiB wait in memory, it takes no epochs either, and acts as if it were cut off from the other nodes.

Space is given back once about half of the table is dead, and after each reading back of the table, which measures what is dead. On a disk that is nearly down to twice its reserve, 8 MiB are enough. Heap files are emptied and deleted one by one, so that needs at most 43 MiB of room, and waits if the disk lacks it.

A flush that has taken a minute shows in `operator status`, and raises an alert.

## Reading

Requests, pages, batches and repair then wait while up to 64 other threads *fetch* what they are expected to read, those of edits first.

While the disk has about a thousand reads to do for readers, further ones stay in the waiting room.

The core reads the store on the main thread, where a filter for each file of the index spares it most of the sorted runs. A node counts how long reads wait for the disk, leaving out rare long waits, and while that is over 10 ms a second, its store is *cold*.

Only Linux tells a node which reads have waited, so elsewhere a store never counts as cold.

## Faults

- The index's journal or lock file is missing — They hold no data, and are made again.

Each start checks the index's lists of files against their checksums. After a failure, or if the index does not open, it checks all those files too, and they decide between damage and a failing disk.

## Object storage

They are *pinned* on the disk until the bucket confirms an object. A row with their digests then takes their place, which is about a two-thousandth of their size.
Each object that is read is checked against its row, and the two after it are read ahead into a cache in memory.

- An object is lost or damaged, or three reads of it fail while the bucket answers — The node pulls its records from the other relays and writes it again. It goes on trying until one has them.

- A shard moves — The heir gets the rows and the pinned records. It gets all the records if it has another `url` or none, or if the keeper stays silent for ten seconds. Other relays supply what the keeper cannot read.

- A blob is erased — The shard's owner deletes its objects, once two other relays have again dealt with it as the owner. That takes up to 20 s.

A node compares the bucket's listing with its rows after each start, repair and move, and again after ten times as long as that took, which is kept between five minutes and six hours. In between it reads one object a minute. A comparison finds objects that are missing or have the wrong size. Other damage is found when an object is read, which leads to a further comparison.
A node has caught up only once that has ended and every object is back, except those that no other relay ever had. A blob that only one relay lists, and has not supplied for ten seconds, keeps no other from catching up.
An object that no row names is deleted if it is an hour old, the node knows its group, and the node has caught up with all its peers.

## Work that waits for a third relay

A device keeps saved work until a third relay signs for it, and stores which relays have signed. While fewer than three relays can store, because the others are
out of reach or full, it sends that work only to a relay that has not signed. So new work does not wait behind it, and restarts store no copies.

A snapshot's notice is stored with its upload. If the board is closed first, the notice is posted when it is next opened.
A snapshot frees up to 1,024 removed attachments. If there may be more, relays ask for the next as soon as they have trimmed.
A snapshot that no notice on a relay's list names is freed by the second trim after its upload began. An older one whose chunks are not marked as a snapshot's stays, since a relay cannot tell it from an attachment.

## What a trim keeps

Only the snapshot before the first of them is retained, since the records lead from there to the others.
Retained data stays in its logs, so repair and moves copy it. A node that has copied it counts its own day.

So trims take at most half of the room that quotas leave, and quotas bound what more the node keeps. It erases nothing else early: at its reserve, it rather sends edits to other relays than gives up what could undo a wrong snapshot.

Trims within two hours of each other are erased together, a day after the last.

A user who joined after a snapshot was proposed is a *newcomer* to it.

A user's joining outlasts its devices, so a member's new device is no newcomer. A board on which a relay has been caught telling two stories has no such refusals.

## A group's quota

It checks about 1,024 records for each quota's worth of bytes, which leaves the count off by about 3%. Until the group is full, the count also lags by up to 512 KiB.

Relays cannot read edits, so a device that is refused says whether its own free space, and how large they are.
A device with the board open first replaces those edits by one that lacks whatever they have deleted themselves, unless the board keeps history.

All of a group's boards share its quota. While a full group is being written to, its relay also goes round the boards that nobody has open there, and asks a writer for a snapshot of one each second.
It passes over boards with under 16 KiB of records and no blob, and pauses while four snapshots await confirmation.

The last two limits count from what the group held when it was found full, so they also work if an operator has lowered the quota far below that.
One that is larger gets nothing, so there is still room for the edit that deletes its content.

A relay counts in full what its own devices hand in.

**Edits of under 8 KiB, from a device whose larger edits have not run out of room.** A sixteenth is kept for these, even if others' edits and snapshots have taken the group up to three quotas past.

**Edits that delete or remove something, with those that wait ahead of them.** One and a half quotas, while three relays can store. Up to four quotas of the board's unconfirmed snapshots do not count. Deletions wait while the board's last snapshot awaits its trim, or is their author's and awaits its confirmation.

**An admin's snapshot that an add or a link waits for.** As above, without the board's unconfirmed snapshots, of which up to four quotas do not count.

The snapshot that a group has begun last does not count against its attachments and edits until its trim.

The limits for snapshots count from what the group held when it was found full, so they also work after a quota is lowered. One snapshot or backlog may take two thirds of what is left under its limit.

## What grows with age

| Each | Bytes at a relay | Why they stay |
|---|---|---|
| Epoch | 70 | Newcomers need its key. |
| User added and later removed | 2,500 | The invitation leads the user's later devices to the group, and spent key packages share a log with revocations. |
| Revoked device or past writer | 100, or 230 if it had rotated | Newcomers fetch it with the roster, to judge old edits and keys. |
| Crash of a node, for each board that it goes on serving | 210 | Relays keep the end of its old log, and compare it in repair. The snapshot lists it as [retired](../../docs/snapshots.md#snapshots-and-trimming), so devices are not told of it. |
| Snapshot or attachment that is freed | 82, or 50 if it has a short id | It must not be copied back from a peer. |
| Purged board | 50 | It must not be copied back from a peer, or written anew. Members keep 16 bytes. |
| Version that has ended | 115 | The same, and the snapshot lists its blob as released. |
| Start of an app that then edits | 41 | The snapshot keeps the stream's position, so that repeats are dropped. |

Until epochs and intents are dropped, a key rotation in a group of five takes about 2,900 bytes with its intent.

## Storage

**`store/log-0`, `store/log-1`.** The write-ahead log, in two files that are written over in turn. Each minute they are cut down to about what they have needed in it.
