# A check of the promises under load, with folds and retention

A model tester that wrote none of the system recorded real clients while nodes failed, and checked the record against the brief and [the guarantees](../docs/guarantees.md).
Its program uses only the public SDK and shares no code with the lab. It was written for release 0.5.0, and compiled against this SDK without changes.

## The runs

Each had about 50 full devices in 8 groups, which made about 5,000 edits and 240 changes in 110 s. They were debug builds, on a loaded machine, so this says nothing about speed.
Boards got a snapshot every 60 records, retired their logs at 3 and kept trimmed records for 10 s. Every run retained records, retired logs, and started a newcomer from a snapshot in each group.

| Kind of run | Faults |
|---|---|
| Disks | Kills, pauses, cuts, partitions, wipes, rollbacks, a wipe during a partition, and devices that are copied or restored |
| Kills | One, two or all five relays, in quick succession, with reboots |
| Moves | Up to five relays move shards at once, also while their nodes are killed, and machines are lost |

## The result

Twelve runs, four of each kind, recorded 65,000 edits and 325 faults.

| Promise | Found |
|---|---|
| One history, and each change has one outcome that the roster bears out | Held |
| Every member gets a saved edit, also a newcomer with nobody online, and all boards end up the same | Held |
| A synced board has every saved edit | Held with four sound relays. Syncs during partitions lacked edits that only the other side held, as the guarantees allow. |
| A removed device reads nothing that is sealed in the removal's epoch or later | Held |
| It reads nothing that was sent after the commit | Broken in one run. The senders and the removed device were all at one relay on the small side of a partition, which is [the case that cannot hold](../docs/guarantees.md#what-cannot-hold). |
| Edits are refused only if their author has lost its right | Held |
| A newcomer is not given text that was deleted before the board was shared | Held |
| Relays hold no plaintext | Held |
| Retained records are erased | Held in ten runs. Two earlier ones ended with some still retained, before the check waited for that. |
| A closed board has news just when it has an unseen edit | Broken, [by retired logs](bugs/retired-logs-are-news.md). A shorter run also had [news that came late](bugs/news-waits-for-a-snapshot-check.md). Both are fixed, but for one case that is a known issue. |

The checker was given 14 kinds of spoiled record, and failed each. No relay lied, and no power was cut.
No run made a lone claim, so the command line and the provider have tests of their own for it, on real nodes of which one is wiped and one repairs slowly.

## The proof about lone claims

[It](one-tracker-for-witnesses.md#what-no-wait-closes) holds. The device gets the same messages in both runs, and must end the second.
It shows that no wait helps with today's messages. A claim that came with the other signer's receipt could be waited for without end, and signers already keep that receipt for pledges.
That would narrow the case in practice. It would add no guarantee, since the claim itself can be delayed.
