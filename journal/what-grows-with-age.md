# What grows with age

## The problem

A relay's disk should follow the size of boards and not their age. Edits are trimmed, but intents, mailboxes and finished logs are not, and nobody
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

## Options

Argued through; none was built.

| Option | Gain | Why not |
|---|---|---|
| Trim intents that have expired, and let a peer skip to a base that two relays name | 15% | A board's trim rests on two writers' signatures, and this would rest on nothing signed. A lying relay can forge a run of expired intents under an honest origin's log name. Peers would trim it, and could then neither check nor branch off the true log, so that origin's intents would get no receipts. |
| Trim a user's superseded key packages | 2.4 KB a join | Only a log's start can be trimmed, and the recovery package and revocations lie among them. Relays would have to take those again, and losing one revocation readmits a stolen device. |
| Trim invitations | 148 B a join | A newly linked or recovered device finds its groups by them. |
| Trim epochs that every seat has passed | 85% | One lost phone that nobody removes pins them all. A relay with an empty disk rebuilds the group from epoch 0, and would need a checked transfer of state. |
| Rotate only in groups that are being edited | All of an idle group's | The first edit after a pause would be sealed under a key as old as the pause. An app can already lengthen `rotate_after`. |

So this part of the target is missed: what stays grows with the number of membership changes. Trimming epochs is the only option that would change that.

## What did grow with edits

Snapshots were due by the *number* of records. Edits that share a record make it up to a hundred times larger, so a board written in bursts had hardly
any snapshots. A record now counts once for each 256 bytes of the board's mean. The mean comes from the usage row that quotas already keep.

`long_history -- merged`, a million edits on a board of 1.03 MB, on a busy machine:

| | A newcomer's sync | Its memory | A relay's table at rest |
|---|---|---|---|
| By records | 2,188 ms (1,371–3,784) | 91 MB | 17.6 MB |
| By bytes | 263 ms (173–364) | 43 MB | 2.0 MB |
