# What grows with age

## The problem

A relay's disk should follow the size of boards and not their age. Edits were trimmed, but intents, mailboxes and finished logs were not, and nobody
had measured them. The guess was that they were the growth.

## Measured

In the simulator, a group of five, adding up one relay's rows and records (`sim/tests/membership/ageing.rs`, then with more repeats).

| Each | Times | Bytes | Of which |
|---|---|---|---|
| Key rotation, after 320 others | 320 | 2,165 | Epoch 1,441, certificate 393, intent 331 |
| User added and removed | 32 | 6,612 | Epochs 2,481, certificates 786, key packages 2,363, intents 750, invitation 148. Fences add 1,630 until the next snapshot. |
| Device's restart | 20 | 0 | |
| Node's crash | 20 | 79 | A log's two heads 77. The snapshot's notices grow by 25 more. |

The guess was wrong. Epochs are 85% of a rotation, and rotations are nearly all of a quiet group's growth: 0.56 MB a year for five devices.
At the peak's 20,000 changes a minute that is some 60 GB a day, beside 10 TB of edits that are trimmed.

## Dropping epochs

A first pass gave up here. The obstacle is a promise: a member gets every saved edit *with nobody else online*. In MLS an absent device needs every commit
to reach the newest key, so an epoch can go only if each seat has another way in. An admin's recovery key is a seat that is always absent.

Only the last option was built. The others' figures are worked out from the sizes above.

| Option | Left for each rotation | Why not |
|---|---|---|
| Rotate only in groups that are being edited | 0 in an idle group, 2,165 in others | The first edit after a pause would be sealed under a key as old as the pause. |
| Keep one certificate in 64, since headers chain | 1,780 | Still grows with age. |
| Drop what every seat has passed | 400, or 2,165 | One lost phone pins everything, and so does every recovery key and link. |
| Drop by age, and let a returning device ask for a new leaf | 400 | It then needs a member online, which breaks the promise. |
| Reset the group now and then, from last-resort packages | 400 | A reset lets back a thief whom a rotation shut out. History has no forward secrecy, so he would read everything. |
| Seal each epoch's content key to every absent seat's leaf | 400 | Every commit pays for every lost phone. A recovery key gets no MLS state, so it cannot commit its device in. |
| Add a seat's present leaf again, in a made-up key package | 400 | Needs leaves that nobody signed. |
| **A checkpoint that seats everyone from a standby package made with the last rotation** | **140, measured** | Chosen. It is plain MLS, a thief stays out, and a lost phone pins nothing. |

A checkpoint is valid only if it seats *everyone*, so any certified one is a safe place to cut, and relays track nothing for each seat. Its Welcome already holds the tree,
the roster and the key links, under a hash in the certified header. So the checked transfer of state to an empty relay needed no new format.

The price is 453 bytes in each key update, and in the roster for each device that has made one:

| `cargo bench -p tessellate-group`, one run each, side by side on a very busy machine | Before | After |
|---|---|---|
| Burst of 300 in a group of 2,000: body, Welcome | 174 KB, 688 KB | 219 KB, 734 KB |
| The same: propose, relay, member, join | 1,787, 664, 435, 857 ms | 1,850, 607, 382, 797 ms |
| The whole benchmark's processor time | 48.5 s | 50.6 s |

Once all 2,000 have rotated, a Welcome will be about 1.6 MB in place of 0.66. Keeping standbys out of the roster would avoid that, but a newcomer could then make no checkpoint.

Six years of five devices that rotate weekly, with a sixth lost, at their yearly peak (`ageing.rs`, which now prints the troughs, since a peak may hold one checkpoint's epochs more or less):

| A relay keeps the Welcome of | Year 1 | Year 2 | Year 6 | Each rotation |
|---|---|---|---|---|
| Every epoch is kept (2,165 bytes a rotation, worked out) | 0.56 MB | 1.13 MB | 3.38 MB | 2,165 |
| The first checkpoint, the oldest waiting one and the newest | 0.46 MB | 0.51 MB | 0.73 MB | 204 |
| **The first and the oldest waiting one** | 0.57 MB | 0.61 MB | 0.76 MB | 140 |

What is left is each epoch's key hash and link, once in each Welcome. An old edit or attachment may be sealed under any key, and relays cannot tell which are still needed.
Storing the list once would halve it. A group's first year costs what it did.

## Cutting intents

The standby made an intent 783 bytes, so they had to go too.

| Option | Why not |
|---|---|
| Each relay drops what is spent, and a peer skips to a base that two name | A liar forges spent intents under an honest log's name. Peers drop them, can no longer check the true log, and give it no receipts. |
| Replace a spent intent by its digest, so that chains stay | A liar passes off a waiting intent as spent, and the store cannot rewrite a record. |
| **A log's own relay signs the cut** | Chosen. A liar can cut only its own logs, and whoever holds a waiting intent under the cut takes it again. |

## What went wrong

- **Checkpoints called for each other** (3 of the first 1,500 seeds). The committer's rotation left its copy behind, the copy's rejoin was an epoch, and that made the next one due.
  Letting no such epoch call for one passed 22,000 seeds, and still failed 6 of 100,000, in which only copies of one device were left: every copy took the commit for its own,
  and a leftover rejoin mends nothing. Now only the copy that proposed follows up, and not within ten minutes of any mending.
- **A rotation outlived its author's removal** (2 of 100,000). It was committed after the device was added again, when the seed was gone. The device now keeps such seeds.
- **A removal was dated by a liar** (1 of 100,000). Of two relays' notices the earlier epoch is safe to skip to, but only the later is sure to be after the removal.
- **A returning device went back and forth between its relay and a silent liar** for 34 s (seed 1309), looking for a second relay's word. Its own relay now fetches the others' notices.
- **That let any relay stop any device.** A notice counted as the own relay's offer of a newer epoch, which stops sealing. No seed found it; a model's review of the code did.
  The same review found that a cut could start any number of logs.
- **A relay signed a receipt for an intent that it had skipped** (2 of 1,500), since the chain hash at the cut matched.
- **The count of devices that skipped was too low, 1.7% of seeds against 5%,** because the check forgot a device's epoch when it restarted. It missed the same cases.
- **The new seeds found an old stall** (1 of 22,000). A liar spoiled a snapshot's chunk, the device changed relay with its cursor past it, and the blob counted as absent for 30 s.

## What still grows

| | Why |
|---|---|
| Superseded key packages, 2.4 KB a join | Only a log's start can be trimmed, and revocations lie among them. Losing one readmits a stolen device. |
| Invitations, 148 bytes a join | A newly linked or recovered device finds its groups by them. |
| Past writers in the roster | Their old edits are judged by it. |
| A group with a device that was lost after replacing its leaf without a standby | It rotated under 0.2.0, or committed a removal and was lost within minutes. Its last-resort package would undo its update. Removing it helps. |

One thing got worse. A device that sent a change, and stayed away until the deciding epoch was dropped and 256 more had passed, cannot learn the outcome. It reports that, and does not send it again.

## What did grow with edits

Snapshots were due by the *number* of records. Edits that share a record make it up to a hundred times larger, so a board written in bursts had hardly
any snapshots. A record now counts once for each 256 bytes of the board's mean. The mean comes from the usage row that quotas already keep.

`long_history -- merged`, a million edits on a board of 1.03 MB, on a busy machine:

| | A newcomer's sync | Its memory | A relay's table at rest |
|---|---|---|---|
| By records | 2,188 ms (1,371–3,784) | 91 MB | 17.6 MB |
| By bytes | 263 ms (173–364) | 43 MB | 2.0 MB |

## Snapshots that nobody freed

A last run of `long_history`, beside other work, gave a table of 14.5 MB for the board of 1 MB, where the run before had given 1.6. At ten million edits it was 52 MB against 17.7.
No change since explained it. A heap file that never went away held some twenty whole snapshots of different sizes.

A relay tracks 16 unconfirmed snapshots, and frees the overtaken ones when it trims. Past 16 it forgot the oldest, and with it the only name of its blob. A busy board whose
confirmations fall behind gets there within one grace period, so the leak depended on timing, and one good run had hidden it. A relay now makes room by freeing one that a confirmed snapshot has replaced.
In `tests/edits/snapshots/taking.rs` that leaves one blob in place of eleven. If more than 16 in a row go unconfirmed it still forgets the oldest, but each of those doubles the wait for the next.
