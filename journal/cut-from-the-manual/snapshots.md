# Cut from snapshots.md

These reasons and details left [the page](../../docs/snapshots.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## Snapshots and trimming

   A writer declines a snapshot that lacks a deletion which a confirmed or presented one covers, unless a confirmed one includes it, since relays would offer newcomers both.
   It confirms only once three relays hold the notices that it has read, and a share waits for the same. So the writer hears of the renewal, or the sharing device hears of the rival.
   The writer does not wait if at most two users write, with one device each, since those sign every snapshot.

   A snapshot may carry unmerged a removed writer's edit that names a blob. Its notice then says so, and it does not include one that has merged that edit.

Large records count for more.

Its own board and its unsent edits play no part. It compresses the result like a large edit, and uploads it as a blob. Once three relays have that, it posts a notice of the heads, the epoch, the relays' keys that it knew and the snapshots that it started from.

## Starting from a snapshot

A relay that sees a snapshot confirmed therefore signs an *endorsement* of it, gets a second from a peer, and hands both out with the notices. Without those, it takes two relays in reach that call it confirmed.

## Presenting a snapshot

Nothing gives those users the records back:

- A snapshot that replaces a presented one takes over its users, whether it is presented or confirmed. Relays free the replaced one's blob, and pass its notice to their peers for as long as they keep the records under it.
  Until one is confirmed, up to three replaced ones stay in force if a writer is among their users, so that it can check the later ones. They count against the quota, and a share frees them once half of that is used.
- If a [new round](../../docs/snapshots.md#undoing-a-snapshot) leaves a snapshot behind without covering it, its users go on starting from it, and relays ask for a snapshot of that round which does.

Such a reader takes it if its author is still an admin, or if two relays say that it is presented.

Neither a later snapshot nor a new round gives those users the records back.

## Embargoes

   If one epoch has several such adds, each further admin waits 2 s for the first one's snapshots before it makes its own.

   Once no lift has come for 3 s they also ask each admin that connects, and one at each epoch.

If a liar has got round that, an embargo ends when every member is under one, since nobody could ever lift it.

An admin begins to renew its boards when it is asked to add someone. With the feature `teams`, the add of an editor or a viewer waits for that only 150 ms longer than for its lookup, and then goes ahead under an *embargo*.

It goes on waiting while the device has unsaved edits in the group, two relays are out of reach, or an admin has a device that may run release 0.7.

An admin asks its relay before it promotes a member or adds it again, and lifts any embargo first.

## Serving a newcomer

So until repair has caught up with the add, the relay serves the newcomer a board only after it has taken in the snapshots that three peers offer, and the records under them.
If fewer peers are in touch it waits for those, and for the last of them 2 s at most. A board that has no record at the relay is served at once, until an edit from before the add arrives.
A relay that hears no peer serves what it has, unless it has restarted since the add, had not caught up by then, knows of batches that it has missed, or lost its peers while it was asking them.
In those cases it starts no reading from a snapshot or a record that is older than the add. A device that has begun to read the board elsewhere goes on, and so do its edits.

An add or a link also names the latest confirmed or presented snapshot of up to 32 boards, by the number of records under it, and the roster keeps those numbers.
A relay that lacks such a snapshot gives the newcomer nothing of that board from before the add, until it has heard two peers. If a space has more boards with snapshots, the others count as lacking one.

## Retiring logs

A device loads any snapshot whose mark is new to it, and takes those logs out of its cursor. Once a relay has erased them, it too names only the mark in heads, witnesses and fences.
A retired log that turns out to go on is named again. Logs with records that are still waiting, and those of which a relay has told two stories, are not retired.

Its notice then has one *mark* in their place: a head whose hash is that of the list. The list lies in the clear beside the snapshot's chunks, so that relays know what the notice covers.

## Auditing a snapshot

One that finds a mistake, or cannot tell, is repeated after a minute, and then after four times as long each time.

A device that has read the records under a confirmed snapshot *audits* it while the board is open. One of its signers does so when it next opens the board.

The audit comes one to two minutes after the confirmation, or at once on a device that is catching up. Audits download 64 bytes a second on average, but are at most four hours apart while snapshots keep coming.

## Undoing a snapshot

   If the objector's board then still rests on a snapshot, it visits a second relay, and starts again if that one has an earlier start. It stays there until it has read the board.

   The relay waits 30 s before it asks after a viewer's second objection, and about twice as long after each further one, but never for over half the time that the trims have left.
   A signer of the last snapshot visits another relay if no new round has come after four minutes, and at once if the objection is to an answer.

A viewer's objection lapses if it loses its seat before that is answered.

A later writer cannot compute it again, so it computes the board from its own start.

It confirms the round if that keeps all which its own result shows, and takes back no edit that it has read.
