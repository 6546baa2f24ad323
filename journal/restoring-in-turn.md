# Restores that take turns

**Built,** with expiry and without the last answer to a holder that vanishes. [The last section](#as-built) says what differs. The code calls a claim a *bid*, since relays claim things too.

## The problem

Two people restore at once, and "Plan" becomes "PPllaann". Nested types come twice too, and BlockNote deletes such blocks. Each restore works out what the board lacks, and neither sees the other's copies.

Two restores in a row do not have this fault. The second finds equal content and copies nothing. So it is enough to put restores in an order, and no copy has to be shared or deleted.

## Options

| Option | Verdict |
|---|---|
| Equal restores get equal ids | [Built and undone.](restoring-inside-editors.md#two-restores-at-once) An Undo erased work that its user had never seen. |
| Drop one of two copies afterwards | [Built and undone.](restores-that-name-their-originals.md#what-a-tester-broke) Any deletion can cross another that takes the other copy. BlockNote also acts on the double before anyone can drop it. |
| Say in presence that one is restoring | Two claims can cross, and nothing tells a device that its claim has arrived. |
| A lock at one relay | A liar or an outage then decides, and it is a new thing for relays to store. |
| Commit each restore as a change of the group | It gives a true order. But it costs an epoch for all members of a space, shows relays that a restore happens, and needs a feature that all five operators turn on. It still has to deal with a winner that vanishes. |
| **Save a claim, sync, and go ahead if no other claim shows** | Chosen. Relays need nothing new. |

## Why a claim is enough

A saved edit is at two relays, and a sync has all that four held when it began. Two and four of five overlap. So if two devices each save a claim and then begin a sync, the one whose sync begins later gets the other's claim.
They may both see each other, and then the higher id withdraws until the lower has ended. This is the known one-bit algorithm for mutual exclusion.

1. Fetch the version. Make an edit with a claim, and wait until it is saved.
2. Begin a new sync. One that is already running does not count.
3. If a lower claim stands, withdraw, wait for it to end, and start again. If only higher ones stand, wait for them to go.
4. Save "Before restoring", if the caller wants it. It has to follow the turn. An earlier one would lack the first restore's copies, which would then be spared as later work and mix two versions.
5. Work the restore out. **The same edit ends the claim,** so whoever sees the end has the copies.

Claims belong in the catalogue, and the steps in the device's core. Every SDK then has them, no version holds a claim, and no restore deletes one. In the package the page makes the restoring edit, so the device has to attach the claim's end to that edit.
The cost is one saved edit and one sync for each restore, and a mark as unread that the restore would cause anyway.

## The trial

[The patch](restoring-in-turn.patch) plays steps 1 to 3 and 5 on the package's present calls, with claims in the document. Three devices restore at once over five real relays on one machine, with a text and a nested text to bring back.

| | Wrong rounds of 20 |
|---|---|
| As today | 20 |
| In turn | 0 |

That was one run, with no faults and no delay. It shows that the order suffices, also for nested types, and says nothing about what follows.

## What is hard: a holder that vanishes

A claim has to expire, or a closed laptop ends restoring for everyone. But the holder may have made its edit just before its line went, and that arrives days later.

| Answer | Result |
|---|---|
| The claim expires once a waiter has seen no renewal for some 30 s of its own clock | Needed in any case. Alone, it leaves doubles when a holder is cut off between its last sync and the saving of its edit. |
| The document shows the restore only once it is saved | The edit is still in the outbox, so this changes nothing. |
| Readers ignore a restore whose claim was taken over | Readers that got it before the takeover have merged it, and Yjs cannot take that back. |
| The holder first saves its update as inert content of the claim, and applies it only after another sync. A successor applies any such update before its own. | Both then write the same bytes under the same ids, so nothing doubles. It costs a second upload. |

The last is the complete answer, and is what Paxos does with an accepted value. It differs from shared ids in that one device chose the bytes, so different words can never share an id.
It does share their other fault in this one case: a holder that undoes its restore while cut off takes away copies that the successor relies on. Words typed among the copies stay, but work inside a copied nested type goes with it.
So build expiry first, whose worst result is today's. Add the last answer only if a model tester cannot make it lose more than an Undo after two restores in a row does.

## What it cannot cover

- Rust and the package restore offline today. Such a restore has no turn, and can double. Refusing it would break programs, so that needs a decision.
- With only three relays in reach, a sync can miss a claim. A device now [waits for a third signature](bugs/failover-ends-a-restores-turn.md#a-bid-that-two-relays-had) on the claim, since three and three overlap. A lying relay can hide one only from a sync that three answer, and cause a double but no loss.
- Release 0.7 makes no claims.
- A holder whose edit is not saved within 30 s, as on a narrow line or in a full group, loses its turn.

## As built

| Question | Answer |
|---|---|
| Where does a bid lie? | In one note of the catalogue, as an absence whose value falls with its date and is zero once it has ended. Folds of 0.7 already keep the least value and drop a zero, so writers of both releases agree and bids leave nothing behind. The note's id begins like that of a deleted version, which 0.7 does not take for an attachment. |
| Does the restore's edit end the bid? | No, the next edit does. A device's edits are merged in order, and a waiter syncs again after any rival. The page ends the turn once the device has its edit. |
| Who renews a bid? | Only a caller that asks again, as the package does after "Before restoring". A timer would keep a dead tab's turn for ever. A holder whose bid was ended queues again. |
| When does it lapse? | 30 s after its date, so that a command of 20 s gets past an old one. Or after 30 s of waiting, since a date may be ahead. A device ends its own bids from before a restart at once. |
| What if the bid cannot be saved, or the sync does not end? | The restore goes ahead after 10 s, and at once without a majority or on a board that was never synced. It never fails where 0.7 succeeded. |

The tests are `crates/sim/tests/edits/versions/turns.rs` and `web/tests/restoring-in-turn.test.ts`. The latter replaces the test that worked out two updates on one device, which no order can mend. The test that cuts each page off as it applies its restore is still expected to fail.
