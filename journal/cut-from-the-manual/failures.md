# Cut from failures.md

These reasons and details left [the page](../../docs/failures.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Failures

A device sends its edits to one of five relays. There a *gateway* node holds its connection, and
an *owner* node stores the board. The owner sends edits in *batches* to its *peers* at the other relays, which answer with signed *receipts*. A peer that has missed a batch
*pulls* its records later.

## The chooser

They probe all five owners once the one in use has been quiet for 0.6 s, and leave it as soon as another says that it is ready.
A node that is only a gateway has no peers. It tells its devices that it is cut off when those other owners do not answer either.
A change of owner makes devices repeat their subscriptions and requests in that owner's shards, so a gateway never makes one for distance alone. Their work in other shards goes on undisturbed.

A gateway and an owner keep their *link* alive with five frames a second. A link that carries no open board and has had only routine checks for 5 to 10 s *rests*, and one that no session uses ends.
A link that gets no answer for 1.5 s is opened anew once, and then waits for its owner however long that takes. Neither end counts time in which it was itself paused.
A gateway checks five resting links a second, however many it has. So with 64 nodes, news of a closed board can come 14 s late when its owner dies.

The *link* between a gateway and an owner rests while it carries no open board. A gateway checks five resting links a second, so with 64 nodes, news of a closed board can come 14 s late when its owner dies.

## Bridging a stall

It watches another cell's node through its sibling there.

An owner also bridges a reader that has just moved, while its subscription waits, and names the epoch so that its edits can leave.

A device dials its first standby within half a minute, in the same cell as its session, and a new one as soon as it changes gateway.

The standby sends the device the boards' records of the last 400 ms, and each new one. The owner checks before each delivery that the device may read.

The device shows each edit that is signed and next in its stream, unless the standby names a later epoch. It reads the same records from its session later.

The device copies its unsaved edits to the standby, whose receipts count. It also sends one copy unasked when a save is 50 ms late, which a standby that misses no pulse ignores.

A node begins to bridge at most 12,800 viewers a second.

## Noticing a failure

Anything that arrives is a sign of life, so a session whose bytes are moving is never given up. Waits grow with the slowest recent answer,
because quick timeouts on a loaded system cause retries, which add to the load. While no relay serves it, a device keeps its slow session and dials ever more rarely, each relay in turn.
That *backoff* ends only when the device has been served promptly for 3 s. Pongs, and word that a relay is back, do not shorten it.
Its oldest connection gets twice as long as the last one that timed out, so it gets through on any path that is within the relay's own limits for a handshake.

The parts of a device only report such trouble, and the chooser decides.

| Report | Example | It counts against the relay |
|---|---|---|
| Slow | Receipts take longer than usual. | If the relay also says that it is [busy](../../docs/failures.md#each-node-reports-its-health). |
| Late | A request has timed out. | If the relay is busy or has strikes. |
| Stuck | Several tries have come to nothing, or other relays hold what this one does not deliver. | Always, except just after a failover, when the new relay has a crowd to take in. |
| Full | The relay has no disk space. | Once for each relay, so that the device comes to rest if all are full. |
| Wrong | A receipt is forged. | At once. |

The standby warns only if it hears a third relay, and the device then gives its session about 0.15 s. A viewer with a standby pings after 15 s of quiet.

A relay can also answer pings and still fail to serve. Slow answers count against it if it says that it is busy. A full disk, a forged receipt, and tries that keep coming to nothing count even if it does not.

## Moving

A device that is idle, with no caller waiting, is more patient, so that a crowd does not flood every relay.

A board that was synced stays so through a move to the standby connection or to another gateway. It syncs again in the background, and stops counting as synced only if that meets trouble. After any other new session it is not synced until witnesses have answered.

## Nodes in trouble

A device remembers trouble by node, since a slow node looks well once its devices have left, and other cells know nothing of it.

| The node | The device |
|---|---|
| Was left as slow, or says that it is busy | Avoids that relay for that cell's boards, for 2.5 s at first and 80 s at most. It keeps the connection as its standby, and so goes back without a handshake. |
| Sends it elsewhere | Does the same for the time that the node names. |
| Turns it away | Does not dial that node before the time that it names. A browser cannot read that time. |
| Has no majority, or leaves a handshake unfinished | Prefers that relay's other gateways, for 12 s at first and 100 s at most. |

Once two nodes of a cell are in that last kind of trouble, the device dials other cells' gateways at every relay. Its handshakes would otherwise bring down the cell's other three.

A device remembers trouble by node, since a slow node looks well once its devices have left. It avoids one that was slow for 2.5 s at first and 80 s at most, and one that sent it away for the time that the node names.

If a node has no majority or leaves a handshake unfinished, the device prefers that relay's other gateways, for 100 s at most.

## Spreading a crowd

A node also tells a relay's standbys if they and its own devices together exceed its `prompt_sessions`. Two in three of the boards that are edited in one region then stand by at the next relay, if that is at most 120 ms further away.
Devices that have boards of several groups open, or work in a group of over 512 devices, keep the nearer standby.

## Finding the nearest relay

From then on it remembers the least round trip to each, since queues only add to one.
Its relay also reports which others it hears from, which are busy, and how far away they are. That saves needless dials, and tells the device when a nearer relay is back.
Devices that failed over together then go home at random moments, within 25 s or with a connection there 2 s, since a crowd would overload that relay again.
A device that is stuck at one relay after another tries all five. One that has left a relay for a fault, and proposed an epoch elsewhere, stays there for 8 s.

Old measurements and hearsay are checked again from time to time.

One prompt pong shows that a relay is near, but only the least of four shows that it is far. After a change of network the device keeps its figures if its relay is as near as before. A long overload can still spoil them, so it looks again when a board is first used, and otherwise after 16 s and then half as often each time.

## Each node reports its health

A *turn* is one pass of a node's main loop. After 60 ms of one, the node takes only the heartbeats from what it reads, and keeps the rest for later.
Unread time counts as nobody's silence, and a peer whose answers come late is waited for that much longer.

## One scheduler shares each turn

Steps have fixed prices and are not timed, so the [simulator](../../docs/simulator.md) schedules as a real node does.

Once peers' questions for witnesses and lookups are late, the newest are answered first, since nobody may be waiting for the oldest any more.

A large epoch or Welcome crosses to each gateway once for many sessions. For 2.5 s after sending an epoch to a subscriber, an owner ignores its requests for that one.

Boards that are being opened go before closed ones. Beyond 128 MiB of waiting requests, further ones are refused.

## A full network gets no repeats

A *trunk* is a connection between two nodes. One that has a backlog and keeps losing packets sends less, down to a few packets in each round trip, and heartbeats and votes still go first (`crates/node/src/trunk/congestion.rs`).
It is then *full*, as is one whose heartbeats keep taking over 0.8 s although neither node is short of time.

A node is *congested* if its trunks to most of the relays in reach are full. It tells its peers, its devices and the gateways that use it.
A node that is only a gateway tells its devices so if half of its relay's owners in use are congested or behind a full trunk. What is late is then only queued, so everyone waits for it:

- Each board has a window of unsaved edits, which halves while receipts take over 0.8 s (`outbox/edit_window.rs` in the device). Later edits wait in the outbox, where they merge.
- No batch goes into a full trunk twice, and its origin waits up to 30 s for its receipts, in place of 5 s. Relays wait longer before they pull what is missing, and before they repeat a pull.
- A device allows each answer 6 s more. It puts off sending saved edits again for their third receipt, until a random moment after the congestion has ended.
- A device leaves a congested relay at once if the others are ready. It still leaves a relay that is stuck.

A device leaves a congested relay at once if the others are ready. If some are busy too, it waits a random time of up to 50 s, since a crowd would fill the next line.

## Sending again stores nothing new

After a move it sends its unsaved edits at once, and recalls the saved ones. After a refusal it sends them all.

A relay remembers where its recent records lie (`owner/replication/repeats.rs`). If it has a record that is recalled or sent again, it appends nothing, and asks its peers to sign with an *outline*.
That is a batch with only each record's header and digest. A peer checks those against its own copy, which it pulls if need be. A batch that seems lost is repeated as an outline too.
A copy is still stored if the edit has been encrypted with a newer key, or the relay has forgotten the first. So is one after a restart of the device, except of a blob's saved chunks.

While 1,024 such repeats await their receipts, further recalls wait in line, each only once (`recalls.rs`). A second copy is stored only if the edit has a newer key, the device has restarted, or the relay has forgotten the first. Readers drop it.

## Slow links

The sender limits the bytes that are unacknowledged. It starts low, learns the link's rate and queue from the acknowledgements, and sends more until
the queue is a fraction of a second long. That is all that a keystroke finds ahead of it. Pages start small and grow too, because a session that ends loses the page on its way.

An answer is not late while parts are moving, and a request is not repeated while its answer may be queued on the link, since the copies would delay it further.
A relay could feign a slow link, so parts that bring nothing new excuse it only for a while. An interrupted upload goes on from what the relay holds.

Others' live edits and cursors can also add up to more than a link carries. So while they come quickly, a gateway sends a frame now and then as a part, to see what has arrived (`gateway/src/line.rs`).
Once over 12 KiB and a second's worth are on their way, live edits become bulk and cursors are dropped. The window for bulk shrinks to half a second's worth. Receipts and other answers then overtake them.

If others' live edits and cursors add up to more than a link carries, live edits become bulk and cursors are dropped, so that receipts and other answers overtake them.

## A slow node steps back

A node is also slow at 120 ms with a backlog that has grown for 0.8 s. With up to 32 devices at work, it is enough that the last second's wait exceeds the way round.

On any rung, a node drops batches that have waited for 500 ms if two relays are ready, and pulls their records. If it was far later than they, it sends all its devices away, or is starved if they have left.

A node that is only a gateway leaves an owner whose wait is over 200 ms, if half of that one's peers have time. One with shards stays, since it has hardly any open board there.

## An origin sends only what a peer can take

An origin goes by its own wait, and by that of the two promptest peers. It keeps batches 32 ms apart if it needs a spared peer to sign.
