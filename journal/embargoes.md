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
5. The add's outcome still means that the newcomer can read with nobody online. A new event tells of the commit.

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
| A new link | Nobody can use it before its maker hands it out, which follows the outcome. Holding each guest until a writer is online would break the promise that a link works with nobody there. |
