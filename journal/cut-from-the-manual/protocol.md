# Cut from protocol.md

These reasons and details left [the page](../../docs/protocol.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Messages

These are the main messages. The files that are named, in `crates/wire/src`, define them all. Any request can get `Refused`, with a reason.

| From a device (`device.rs`) | The relay answers | Purpose |
|---|---|---|
| `Hello`, after the relay's `Challenge` | `Goodbye` if it refuses | Opens a [session](../../docs/protocol.md#sessions). |
| `Ping` | `Pong` | Learns which relays are in reach, and which are busy. |
| | `Elsewhere` | Asks the device to leave a [slow node](../../docs/failures.md#overload). |
| `StandBy`, `Hurry` | `Bridged` while the gateway in use is late, and `Unheard` if it stays silent | Parks a standby connection, or [fails over](../../docs/failures.md#failover) to it. |
| `Submit` | `Saved`, then `Receipt` | [Saves](../../docs/protocol.md#saving) records. |
| `Recall` | The same or `Lacks`, and `Recalled` for a blob | Asks for receipts without sending the records again. |
| `Subscribe`, `Unsubscribe` | `Heads`, then each live record as `Run` or `Short`, or one `Changed` | Starts or ends the [reading](../../docs/protocol.md#reading) of a topic. |
| | `Queued` | Says that a large `Run` waits for room on the line. |
| `Resubscribe` | `Unchanged`, or as for `Subscribe` | Takes many idle groups to a new session. |
| `Fetch` | `Page` | Gets the records after a position. |
| `AskWitnesses` | A `Witness` from each relay that is asked | Checks the device's own relay against the others. |
| `Prompt` | | Has a lagging relay copy a board at once. |
| `AskNews` | `News` | Learns [which boards have changed](../../docs/protocol.md#news). |
| `Presence`, `AskPresence` | `Presence`, `AskPresence` | Passes on [cursors](../../docs/protocol.md#presence). |
| `Notice` | | Proposes or confirms a [snapshot](../../docs/snapshots.md), for which a relay asks with `SnapshotWanted` or `SpaceWanted`. |
| | `LiftWanted` | Asks an admin for a board that a newcomer waits for. |
| `AskFenced` | `Fenced` | Tells a former writer [which of its edits count](../../docs/removal.md#which-of-its-own-edits-count). |
| `Lookup` | A `Directory` from each relay that is asked | Gets a user's key packages and revocations. |
| `AskDates` | A `Date` from each relay in reach | Finds the [agreed date](../../docs/group-rules.md#the-agreed-date). |
| `Epoch` | `Epoch` | Proposes and fetches [epochs](../../docs/consensus.md). |
| `Part`, `Took` | `Took`, `Part` | Carries a large message [in parts](../../docs/failures.md#slow-links), either way. |

Unasked, a relay also sends `Reachable` when peers come or go, `Charter` or `Map` when the device's federation file is old, and `Restart`, which the device answers with `Restarted`.

| Between nodes (`peer.rs`) | The answer | Purpose |
|---|---|---|
| `Ping` | `Pong` | A heartbeat, five times a second, which reports [health](../../docs/failures.md#each-node-reports-its-health) |
| `Batch` | `Receipt` | Copies new records. A forward is an early part of a batch. |
| `Repair`: `AskChanges`, `Pull` | `Changes`, `Pulled` | [Finds and copies](../../docs/protocol.md#repair) what was missed. |
| `AskWitness`, `AskNews`, `AskListing`, `AskDate` | `Witness`, `News`, `Listing`, `Date` | Passes on a device's question. The answer is signed. |
| `Epoch`: `Prepare`, `Accept` | `Promise`, `Assents`, `Vote` | [Multi-Paxos](../../docs/consensus.md) |
| `Presence` | | Carries cursors, and says where a board is open. |
| `Pledge` | | Says when a batch's signatures need no longer be kept. |
| `AskEndorsement` | `Endorsement` | Gets a second relay's word that a snapshot is confirmed. |
| `Watch` | `Pulse`, 30 times a second | Detects a silent gateway. |
| `Up` | `Down` | Carries sessions between a gateway and an owner. |
| `Bequeath` | `Inherited` | [Moves shards](../../docs/consensus.md#moving-a-shard) within a relay. |

## Sessions

It follows a lone write after 10 ms, so that TCP resends a lost write after about a round trip, and not after its timer of 200 ms or more.
A relay on Linux with glibc asks the kernel for each connection's losses, and chases 200 writes for each loss. After a chaser from the relay, a device chases up to eight writes of its own.
A proxy that ends TCP in front of the relay hides the losses, and then nothing is chased.

A broken frame or a flood of pings ends the connection, while a refused request only gets a reason.

## Records and logs

A branch has its own copy of the records that the stories share. Only a story's end shows that its pages were true, so a branch that one peer is part of the way through takes no other peer's records.
A branch whose start the peer had trimmed is a *graft*. Readers enter it at a snapshot's head, and the records that the snapshot carries unmerged then lie in it too. If no snapshot leads into it, it is *rootless*, and they read it from its base.
That base is only a relay's word. So no new snapshot covers a rootless graft, and it matches only a witness that calls as much of the story lost.
Nor does it count as a copy: a relay that holds a peer's head only in rootless grafts pulls the story again if that peer has more of its start.

## Saving

Order matters only within a log, so a lost batch delays no other group.

A peer stores a forward and shows it at once, if it continues its log and the peer knows of the last removal that the origin did. Otherwise it is tried again with its batch.
Each peer gets the batch without what it was forwarded, and puts the two together before it checks the origin's signature. So a record crosses each trunk once.

On a long trunk that loses packets, *parity* packets let the receiver rebuild a lost one without a round trip. Forwards get parity, and so do batches for the nearest peer or for one whose viewers wait for them.
Other batches, cursors and routine checks get none unless they share a frame with those, and are sent again if they are lost.
A long trunk that is busy gathers its frames for a twentieth of its round trip, or 6 ms at most, so that they share packets.

Live frames between peers are *abridged*. An id that a trunk has carried twice gets a short name, which stands for it once the receiver has acknowledged it.
A node that has restarted and lacks a name drops that frame, and has the sender begin afresh.

If they do not soon, the device publishes that update again as its own, and the edit waits for that copy's receipts, also after a restart.
The device remembers which Yjs ids it has published, and leaves those out of later copies.
An import, a restore or a deletion may find its work done by a record that is not saved. It then waits in the same way for all that the board holds, behind an empty edit if need be.

A full fragment of a large edit counts as 512 bytes the first time.

While two relays are out of touch, a newcomer is told which epochs they may lack, and fetches those.

Nothing is forwarded if it is over 16 KiB, if nobody listens to the board at the origin, or if either node is short of time.

From a viewer, a relay takes one only if the author may still write and has signed it, and only 2 MiB a month for each user and group.

Where only one relay can store, no receipts come. A device then sends it up to 16 MiB of a board's edits every 2 s, so that readers there still see them.

Two relays that have both missed epochs can still save edits, and readers need those epochs.

## Large edits

An edit that is finished all the same is *contested*, since members that had not yet dropped it have merged it. They all then read the board afresh from its newest snapshot, as they do for [rivals](../../docs/device.md), and drop no fragments meanwhile.
So the edit counts unless a snapshot has dropped it. An abandonment that lies only behind the whole edit, in the same log, contests nothing.

Apps hear only of the whole edit, which is saved once all its fragments are. Readers get other edits behind it in the same log only after it.

A snapshot carries the fragments of an unfinished edit, and they count against the group's quota there too. Members drop them in two cases:

**The author has replaced the edit by a smaller one, at a full quota.** It says so in a record that takes the place of the remaining fragments.

**The author may no longer write.** All five relays have fenced the board since, and the last fragment is under none of those fences. An author that has got its right back sends the edit anew.

## Reading

A reader's `Subscribe` carries its cursor and its question to witnesses, so the first page and their answers follow with no further request.

A board that is not open gets one `Changed` hint in place of records. The device then fetches a small page, and tells the app only if its headers show another device's edit that it has not merged. Otherwise it subscribes again.

A group is *dormant* on a device that has nothing open or under way in it. In a new session, one `Resubscribe` names up to 256 such groups, each with a digest of its epoch and of the heads that the last relay named.
The owner answers those that differ as it would a `Subscribe`. It only lists the others, and keeps nothing in memory for them but the subscription.
After a move to the standby connection, the user's directory and inbox go in the same list. Witnesses are then asked about them only if the new relay holds more or less than the device has read.

## When a board is synced

| Witness | Counts towards the four | What the device does |
|---|---|---|
| Its heads match what the device has read. | Yes | It needs three of these. |
| It is sent ahead of a disk that is over a second behind. | Yes | It takes nothing as confirmed by it. The usual witness follows. |
| It differs only in logs that its relay has trimmed whole, on a board where a liar has told two stories. | Yes | It takes nothing as confirmed by it. |
| One claim | No | It may be a lie, so the sync ends without it after 2.5 s if the other four relays have been read. |
| Two claims | No | It always waits. If neither can be matched, it visits those relays in turn and reads there. |
| A claim that only lags behind what others have confirmed, whose hashes the device has forgotten | No | It sends `Prompt`, so that this relay copies the board at once, and asks again. |

If a large live edit has been queued or arriving for 1 s, the device asks witnesses, whose answers overtake it.
A call for a sync does not interrupt the round that an earlier call awaits. Its own round begins when that one ends.

The device gives the remaining relays 0.7 s to answer, except those that are out of reach or whose owner of the board is down.

A claim holds up the sync even if its relay then falls silent.

The fourth may be one that confirms nothing, such as that of a relay whose disk is over a second behind.

A board stops being synced and caught up once the device has known for 2.5 s of records that it lacks, from its own relay or from two witnesses. It is caught up again when it has merged them, and synced after a further round of witnesses.

## Reading again after a removal

A peer takes such word only while the device is a member, and only for records that it holds by then.

When a live reader leaves a board that has been in use in the last five minutes, the owner stores the heads that it has served, and tells its peers.

The limit is 32 pages at the relay that it left, and 8 at each other.

## News

The device subscribes to `Group`. It then hears of the group's epochs, as a subscriber of the first board does.
`AskNews` names a relay, and an epoch and a mark for each of up to 1,024 groups. Gateways and owners split the question by the nodes that own those groups.
Each node signs one answer, which names only the groups that differ. It has up to 2,048 boards with the dates of their last edits, and the next marks. The signature covers the nonce and the question, so the device's own relay cannot change either.
The next edit to a board that the device has not subscribed to brings one `Changed` hint. There is no other until the device asks its own relay again.

A question that finds nothing costs a relay two reads for each group, however many boards it has. Fences and snapshots' notices are no news.
After a crash or on an old disk, a node takes a mark only as far as its disk had got. A mark that it does not know, as after a move or a lost disk, gets the whole list.
A node that is catching up says so in its answer.

## Delivering

A socket write costs a relay more than everything else in a delivery, so messages share writes.
Routine witnesses wait for the next write, and so do third receipts unless they are for a blob. An owner encodes a record once, and sends it once to each gateway.

Answers go at once, and so do live records unless the socket has just had some.

## Presence

A device sends its state whole, as a *base*, and later states as *patches* to that. A patch has no header. Its signature covers the base's digest, and so its author, board and epoch.
A device sends a new base in each epoch, after 50 s, and when its patches have grown.
Whoever gets a patch without its base asks the one that it came from: a reader its relay, that relay the origin, and the origin the author.

A reader's bytes are bounded too, so in a crowd each cursor is shown less often.

A relay keeps each device's newest base and patch in memory for a minute, up to 256 KiB a board from each origin.

## Repair

A pull for a large blob asks for many pages at once, up to 14 MiB from each peer.
A relay that holds an epoch without its Welcome, as when a device has carried it there, asks each peer that lists the group.

## Limits on input

**A new group's MLS state.** 2 KiB. The first epoch is invalid. One of over 4 KiB in all goes to the other relays only after it has been validated.

**A peer's records.** 64 KiB each, or 1 MiB for a relay's own kinds, in a log that ends before position 2^40. They are not stored.

**A group's boards.** 10,000, besides the first and the index. A device's edit to a new board is refused. Peers copy all that an origin took, so boards that are made at several relays at once can pass the limit.

**A board's snapshots.** 8 that no other includes, 64 confirmed in 2 MiB, and 16 unconfirmed in 1 MiB. A confirmation is passed over, or the oldest unconfirmed one is forgotten. One that a peer tells of ousts one that it includes.

**Large rows and directories.** 16 MiB read in a turn. Small notices may make a node rewrite 8 MiB of lists of snapshots a second. Further requests for the same group or user are told to retry, and notices are passed over.

**An intent that a relay already has.** None while it is among the log's latest, where it is signed for again. It is stored on the terms of an edit, up to a 64th of the group's quota.

**Intents and directories below the disk's reserve.** 8 MiB from devices at each node. Only intents of up to 1 KiB, such as removals, and records that are needed to revoke a device are taken.

**A peer's intents, directories and invitations below the disk's reserve.** 32 MiB from each relay. They are copied when there is room again.

**What waits for the trunk to a gateway.** 8 MiB. Its devices are told to ask again for records and directories. Welcomes and large pages of epochs wait.

A gateway of another relay could name any user, so what comes through one is charged to separate allowances.
