# Embargoes: an add that waits for no snapshot

## The problem

An admin had to renew every board with deleted content before it could even sign an add. Twenty admins that added at once made 41 to 48 snapshots and 15 epochs, and took 8 s where the same changes without snapshots took 1.4.
An add to a space of 2,000 boards took 90 s after deletions. An admin that lacked a key could not add the very member who held it.

## The design

The work of a share stays what it was. Only its place moves, from before the commit to beside and after it.

1. An admin begins to prepare its boards when it is asked to add someone. If that has ended by the time that the user is looked up, the add is as it always was.
2. Otherwise it signs the add with an *embargo*. Relays read that from the certified epoch, and give the user nothing of any board.
3. The admin goes on preparing, newest boards first, and *lifts* the embargo board by board and at last for all. Lifts are signed records in a small topic of the group.
4. A newcomer that opens a board has it moved to the front. If the sharer does not answer, relays ask another admin, which takes over the whole job.
5. The add's outcome still means that the newcomer can read with nobody online. The list of members shows the commit.

A relay that has the add and lacks the lift serves nothing, so lag and partitions fail closed.

## Options

| How relays learn of an embargo | Verdict |
|---|---|
| Every add has one once the feature is on. | A sharer of release 0.7 lifts nothing, so its newcomers would wait for another admin. |
| A field of the roster, under new rules | The cleanest. But a device of 0.7 that is added to such a group is left behind, and every new group would be one. |
| A record that the sharer posts before the add | A relay with the add and without that record fails open. |
| A counter among the roster's renewals | They merge by their maximum, so one of two concurrent adds is lost, and a full list has no room. |
| A mark in the add's intent | Built. It is a renewal of no records, which 0.7 never names and passes through. Relays keep the epochs from an open embargo on, so a refilled one replays it. |

| Which boards wait | Verdict |
|---|---|
| Those with an edit that is marked as a deletion | [Tried for links](holding-a-links-guests.md). Release 0.7 marks nothing, nobody can mark the loser of two simultaneous values, and relays learn which edits delete. |
| Those with a record from before the add | Edits that waited in the sharer's outbox are sealed in a later epoch. |
| All, until a lift | Built. A board with nothing deleted needs no snapshot, and no record of its own. |

| Where lifts lie | Verdict |
|---|---|
| In each board's log | An add to 10,000 boards would write 10,000 records, and trims would erase them before a refill. |
| In a second epoch | It doubles the epochs of a burst, and costs 600 ms. |
| In a topic of their own | Built. The outbox saves them like mail, and no device reads them. |

A snapshot hides records from those who joined after its epoch, and one that is made for an embargo is younger than the add. So a lift names, for each board whose snapshot is new, the number of records under it.
Relays date every snapshot of up to that many records before the joining. Raising the user's joining instead would also hide all later snapshots' records in a quiet group, and with them its right to undo.

## What one liar can do

- It can serve an embargoed user, as it could always hand out old records. It can pretend an embargo, and the device then leaves it after 6 s.
- It cannot make up or hide an embargo at another relay, since that lies in a certified epoch. It cannot lift one, since a writer must sign that.
- It can ask an admin to lift an embargo that does not exist. The admin then prepares its boards, at most once a minute, and honest relays ignore the lift.

## What keeps the old wait

| Case | Why |
|---|---|
| The feature is off | A relay of 0.7 withholds nothing. This is the same code, without the mark. |
| The add of an admin | It could remove everyone who can lift its embargo. Relays would then have to give it the deleted content, or lose the boards. |
| The device has unsaved edits in the group | Another admin that took over would not know of a deletion among them. |
| Two relays are out of reach | They can save edits, and would show the newcomer none for as long as they lacked its lift. |
| A later removal would undo the add | It is refused, as before. |
| A new link | Nobody can use it before its maker hands it out, which follows the outcome. Holding each guest until a writer is online would break the promise that a link works with nobody there. |

## Numbers

The machine was shared, with a load of 120 to 270 on 32 cores. So each figure is from one run, the lab called its runs void, and counts deserve more trust than times.

| 60 changes in a second among 90 full devices, over five regions | Release 0.7, on a calm machine | With embargoes |
|---|---|---|
| Until an added user has joined: median, slowest | 4.5 to 5.2 s, 6.7 to 8.4 s | 1.2 s, 1.6 s |
| Until the slowest add has ended | The same | 5.7 s |
| Epochs | 15 to 16 | 4 |
| Snapshots | 41 to 48 | 6 |

Sharers made two of those six. The other four were proposals that no share called for, probably by confirmers whose folds the burst's removals had overtaken.
In the simulator twelve admins share one snapshot, and their adds end after 3.1 to 3.6 s: the commit takes 1.3, and then the fold, the upload, the confirmation, the witnesses and the lift take 0.25 to 0.5 each.

| A space of 2,000 boards, each with a fresh deletion, on loopback with [this program](embargoes.rs) | Joined | An old board read | Ended |
|---|---|---|---|
| By the boards' author | 86 ms | 132 to 170 ms | 62 s |
| Again | 63 ms | 64 to 87 ms | 64 ms |
| By its second device | 210 ms | 76 to 164 ms | 29 s |
| Again, twice | 200, 216 ms | 48 to 150 ms | 9.7, 8.3 s |

The last row had a cause of its own. A board's mark as unread also counted as "not read by the device", so every add opened every such board again. A share now notes how often relays had listed the board, and skips it while that stands.
A script shows that no board is opened again. The row was not timed after that.

### Renewing soon after a deletion

One writer overwrites a value every 10 s, for a minute on each of 20 boards in turn, and then adds someone. This is simulated.

| `renews_after` | Snapshots before the add | For the add | The add ends after |
|---|---|---|---|
| 600 s, the default | 10 | 10 | 3.6 s |
| 60 s | 19 | 1 | 1.9 s |
| 15 s | 59 | 1 | 2.1 s |

A wait of about one sitting leaves next to nothing to prepare, for no more snapshots in all. A board that is edited all day would get ten times as many, so the default stays. Renewing when a board is closed would have the gain without that cost.

## Wrong guesses

- We dropped the wait of 3 s for a confirmation, since an add goes ahead without one anyway. A racing snapshot then leaked in five of ten scripts: writers decline a stale proposal only beside a confirmed snapshot. The wait is back, after the commit.
- Each lift began the relay's survey of its peers anew, and twelve lifts kept newcomers out for a second. The survey now runs during the embargo, and is repeated only if the relay lacks the named snapshot.
- A sole writer was not asked to confirm its own presentation, since the question came before the snapshot was listed. Until now the newcomer was no writer yet at that moment. It cost 3 s on every board.
- A model tester found a leak in the first version. The add overtook its own device's unsaved deletion, and another admin took over with the secret as live content.
- It also ended an embargo by promoting the newcomer from a second device and leaving. The embargo then ended when no other *admin* was left. Now any other member keeps it, and an admin that connects lifts it first.
- Relays took turns at asking another admin, after 3 to 5 s, so that admins would race less. But a newcomer leaves its relay after about 5 s, and its wait then counts from zero, so the last relay in the order might never ask.
  The takeover's script failed with 21 of 32 other seeds, and with none once every relay asked after 3 s. The cost is that admins at different relays now begin together, which was not measured.

## Mending the first version

It was worse than 0.7 in four ways. Three came from a device that acted on a user without knowing of its embargo, so one rule ends them: **an admin asks its relay before it promotes a user or adds it again, and lifts first.**

| Case | Now |
|---|---|
| A newcomer is promoted, and all earlier members go | The promotion waits until a relay that has the add says that no embargo stands. |
| A second admin's add of the same user ends early | It owes a lift of its own, also when it lost the race for the epoch. |
| The add ends at two relays' lift, and both fail | It ends at three. The third receipt is asked for at once. |
| An admin's device may run 0.7, and so asks nothing | The add keeps the old wait, with no embargo. |

A rule of the group could have forbidden the promotion instead. But lifts are not in epochs, so members could not check it.

The first mend went on with the promotion once the device had *tried* to lift. A model tester offboarded the adder in a deleted group, where nothing can be prepared, and the successor then got deleted content.
So the question is asked afresh after each lift, and the promotion is refused while the group is deleted.

### Not waiting for a confirmation

Most of a lone add was the wait for another writer to confirm the snapshot, which only served to make writers decline a racing, stale one. Under version 6 of the rules they decline it beside a *presented* snapshot too.
So a share ends once its snapshot is presented and has no rival.

| Simulated: an add after a deletion, five writers, eight seeds | The add ends after |
|---|---|
| With the wait | 0.98 to 1.73 s |
| Without | 0.67 to 0.69 s |

We first dropped the wait everywhere. A snapshot that also retires a log is not presented like the others, and a race then leaked, so that one still waits.
A takeover no longer waits 3 s for the vanished sharer either, and relays ask another admin after 2 s. A space is shared 16 boards at a time instead of four. Those three were not timed.

## What is still open

- When twenty admins add at once after deletions, half of the adds end within 1.6 s, and the slowest took 3.3 to 10.3 s in four valid runs. With the wait for a confirmation it took 6.4 to 9.5 s. The cause was [the order of sharers](large-teams-at-the-whole-peak.md#the-last-sharer-goes-first).
- A relay that is cut off before the lift shows the newcomer nothing. The newcomer could carry the lift there, as it does an epoch, but no device reads lifts yet. Serving only the records from after the add needs no lift, but an update can repeat deleted text.
- A user who is added again cannot have an edit called saved that builds on what it read before its removal. Witnesses name records that it may not read yet. Publishing its own copy instead could give deleted text to other newcomers.
- An embargo ends once every member is under one, since the boards would otherwise be lost. A relay that lies to a promoting admin can bring that about, though it could as well serve the newcomer itself.
- Only admins lift. An editor could do so for a board with nothing deleted.
- A writer that makes up a confirmation during the share itself can inflate the lift's number. Newcomers then cannot read under later snapshots to undo them. One that is made up earlier is forgotten.
