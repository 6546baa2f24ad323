# Cut from device.md

These reasons and details left [the page](../../docs/device.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## The store

It leaves boards' content and blobs' chunks on the disk.

A value that does not open counts as damaged.

## An edit

After a restart, new edits wait until the earlier ones are saved, since a relay could otherwise pass on only the later ones, which nobody could merge.

The device keeps refused edits and attachments, and counts them in the board's status, until the app discards them or they have gone out after all. Attachments do so as soon as it may write again.
The copy from before a rebuild stays in the store, and in the export, until the board has been read again. A device that can no longer read the board goes back to that copy.
The SDK rebuilds an open board under a new client at half of that.

The device also refuses an update that other members would skip, such as one that is nested too deeply or takes a Yjs client's clock past 2^31.

## Blobs and attachments

A blob is cut into encrypted chunks, in a topic of its own. Transfers are stored as they go, and a device asks which chunks its relay holds before it sends any again, so an interruption costs little.
After a restart in the same epoch, a chunk is sealed to the same bytes as before, so that relays recognise it and do not store it again.
A blob's id is a salted hash of its content, and each chunk carries a Merkle path to it. A reader passes over any chunk that does not match, so not even the author can change a blob once it is named.
An attachment's author picks the salt so that the id, read as a number, leaves 1 when divided by 1,021. No single wrong digit passes that check. In a group that was founded under rules version 5, a reader does not wait for the upload of a 64-digit id that fails it.
An id is the whole SHA-256 hash. A *short id* is half of it, and a reader takes one only in a group that began under [rules before version 4](../../docs/group-rules.md#versions).
The oldest ids are *unbound*: they name only the author and a stream. Such blobs still open, no such snapshot is confirmed any more, and relays take no further chunks for one that has been.

New large edits travel as [fragments](../../docs/protocol.md#large-edits), but an older board or outbox may hold one as a blob. Such an edit is saved only after its chunks, and later edits to that board wait for it. A reader keeps that blob until three relays hold it.
Its own edits wait until two do, and it uploads the blob itself if need be. A relay holds a blob if it has all the records from which the reader took its chunks. A reader cannot upload a blob with an unbound id, and does not wait for one.
A blob holds up no sync once as many relays as the sync needs have signed that they lack it, unless an edit that they do hold waits for it. That takes the word of all five.

An app can add and read an attachment in pieces. Until its last piece is stored it is a *draft*, which has no id, is not uploaded, and is erased by a restart.
A reader of a range fetches the first chunk, which gives the size of all but the last, and then guesses where in the relay's logs the range begins. Its pages are no larger than the chunks that it lacks, and a later fetch of the whole skips what it has. If the guesses fail, it reads the logs in order.
It hands out only chunks that have passed their checks, and refuses an attachment whose chunks differ in size. What a cancelled download has fetched is kept, and dropped like any other attachment.

## A board's state

Yjs libraries round, reorder or reject some values, and whatever one of them wrote into a snapshot would become the truth for everyone. So the device merges updates itself, and copies each value as its author encoded it.
Where `yrs` cannot represent a value it shows a mended copy, as `crates/document/src/mending.rs` lists, and the original is what travels.

An item may also name a right neighbour that would make its place depend on the order of arrival, as Yjs's undo does now and then. Documents are told of one that does not. An older board may have a gap in an author's edits, so a synced device stops waiting for a gap that no relay can fill.

Every member takes the same one, chosen by its place and then its content, so one that has lost in a snapshot loses again if it is repeated. A member may have dropped content that the other had overwritten,
so one that finds rivals reads the board afresh from its newest snapshot, and its app gets `reset`. It does so again whenever its relay offers a snapshot that reaches further, until one includes both. An open board refuses an own edit that would be a rival.
Until the new reading is synced, the app sees and edits the board as it was, with all that arrives, also after a restart. The same holds when a snapshot is undone, or a removed writer's edits are in doubt.
Only the device's own refused edits leave at once, unless another edit builds on them. A board whose edits were refused under release 0.5 is empty until it is read. If the app edits such a board, whatever it shows that others may lack is published first.
Two different edits under one number both count, because a device drops a repeat only after it has seen that it holds nothing new.

The edit that begins the history lists all that was deleted before, so it waits until the board is synced. The device keeps its own deletions meanwhile.

## Reading

One tracker, `reading/holdings.rs`, puts every question to witnesses, checks the answers and keeps each relay's newest for each topic. The device's other parts only say whom to ask and what counts, and share its answers.
`reading/synced/` decides from those answers, the cursor and the time whether a board is synced, and `reading/witnesses.rs` decides when to ask and when to blame the own relay.

After that a device asks three, often while records arrive and every `Config::idle_check_every` otherwise. For a snapshot it also asks all five, and goes on with the first three.
That interval bounds how long its relay can hide an edit. While a [claim](../../docs/protocol.md#reading) stands, it asks all five every 30 s, and sooner at first. In the same time it asks another relay about each closed first board, and the rest if that one does not answer. It also asks two for each space's news. A viewer does so after about 5 s, unless the edit is large or its author may no longer write. While a board is open, the same goes for the device's own records, if that relay has no majority to fetch them from.

A sync can show that relays have lost something which a majority once held. A writer then publishes its whole board as one edit, and rebuilds the board from the relays and that edit.
It also asks witnesses about each attachment that it holds of the group, and uploads those that are lost. They count as unsaved meanwhile.
An attachment can be lost with no edit, so a writer that subscribes to an open board also asks its relay about the last one that it has uploaded.

To make or confirm a snapshot, a device computes a [fold](../../docs/snapshots.md#snapshots-and-trimming) in a replica of its own, for which it downloads the last snapshot and the records since.
It follows a closed board in the background meanwhile, to learn which heads three relays hold. A removed writer's record is merged only if the evidence for it lies among the covered records, and else travels in the snapshot unmerged.
A device proposes a new snapshot in place of one that it cannot confirm because the relays have dropped its inputs, or because one of its edits' authors has been removed since.

## Closed boards

Once the device has used a further board or shown the list, it subscribes to the group too, and asks for [news](../../docs/protocol.md#news) in place of subscribing to closed boards.
After a hint it asks its own relay at once, or within 8 s in a space that is always being edited. Each mark is stored in one batch with the boards under it, which stay *unchecked* until the device has judged them.

| A board that a relay names | What the device does |
|---|---|
| It has never read or written it, or knows it to be unread. | Nothing. The board is unread. |
| It stores it. | It asks that relay for a witness, and *peeks* at the headers of any new records, until one is another device's edit that it lacks. |
| Those records are erased or withheld, or the board is kept current. | It opens the board in the background and syncs it, up to four boards at a time. Without a majority it reads the relays in reach, and syncs the board when a majority returns. |
| The index lacks it. | It fetches the first kilobyte, and lists the board if a writer has signed a record there. |

None of this starts while a board that the app has just opened is catching up, for up to 3 s.

A group's first board always has a subscription, which also brings the group's epochs.

Small ones get up to 64 places, for as long as that makes none of the readings slower.

## Limits

- A board gets no snapshot while a large edit that was sent as a blob is pending, until relays have shown that a majority did not hold it before its author's removal. That can take all five.

## Driving it

A driver with many waiting calls asks again only about the topics in `Device::attended`. One with threads can load a large board apart from the device, with `begin_preloading`.
