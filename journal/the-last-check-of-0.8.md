# The last check of 0.8

A model tester who wrote none of the code played a release build of **30293ce5** on real processes, and checked what devices sent and got against the promises.
**It found no loss, fork or wrong answer, and no leak that the guarantees do not except.** Two promises about time do not hold, and 0.7.0 does better at both.
One line of the relay changed afterwards, in 1d858f50, which moves an author's question about the epoch to an earlier queue. These runs do not have it.

The machine had 32 cores and a load of 160 to 340. The lab's runs had real-time priority, and none was void. The other runs mostly had none, so their waits say little.

## Verdicts

| Promise | Verdict | Evidence |
|---|---|---|
| Every device sees one sequence of epochs. | Holds | Every run |
| A change needs a majority, takes effect once, and waits without one. | Holds | Audits, the lab and the recorded loads |
| A saved edit is kept and reaches every member, with nobody else online. | Holds | Every last board and newcomer had all. In two recorded loads [some came late](#the-two-loads-that-failed). |
| A synced board is complete. | Holds within its limits | Eight syncs of load 1 lacked a fresh edit during splits or other wide faults, which the guarantees except. None did with four sound relays. |
| The same edits give the same board. | Holds | Every run |
| A removed device gets nothing later, and its late edits do not count. | Holds within its limits | In load 7 one read an edit of the old epoch, made 0.2 s after others were told. It and the sender were both at a relay that was cut off, which the guarantees except. Its keys were not tried. |
| Only work that lost its right is refused, and what counts is called saved. | Holds | The recorded loads. The export was not tried. |
| A node with an empty, old or damaged disk catches up before it votes or answers. | Holds | Both lists of the audit, and loads 1, 3 and 5 to 7 |
| Moves of shards lose nothing, and dropped nodes exit. | Holds | Loads 1 and 3 to 7, and the audit |
| Attachments, versions and lists of boards come back whole. | Holds | The recorded loads |
| Relays hold no plaintext. | Holds | A search of their folders after each audit and recorded load |
| Editors carry on within 3 s when one relay fails. | Holds after a calm | `faults`: 1.0 s for a kill or a wipe, and 2.4 s for a pause or cut trunks. With two regions cut off it is 3.01 s. |
| They do so just after an earlier fault too. | **Broken** | [8 of 32 faults](#one-fault-after-another) took longer. |
| Edits go on without a majority. | **Broken for about 1% of editors** | [They wait](#edits-wait-while-three-relays-are-silent) while three relays are silent. |

## Edits wait while three relays are silent

[The outages](checking-the-promises-after-the-lanes/outages.toml) take relays 0, 3 and 4 away for 8.4 s in every 17, four times. These runs had `--scale 0.6 --workers 2 --seed 8126 --pause-for-kill`, and 1,435 devices.

| Build | Violations of `majority_rule` | Longest stall in each outage, s |
|---|---|---|
| 0.7.0 | 0 | 3.5, 4.0, 3.9, 4.2 |
| 0.8 before its last changes to dialling and overload | 13 | 9.5, 12.4, 8.4, 8.0 |
| 30293ce5 | 11 | 8.7, 7.8, 7.3, 10.7 |

In nine of the eleven, the edit did not leave its device until the three relays were back, and was saved within half a second of leaving. One device made it at 58.8 s, was told at 60.9 s that its relay heard just one other, and sent it at 66.4 s.
That looks like the wait for a [second opinion](../docs/removal.md#a-second-opinion), which goes on for 5 s even without a majority, and whose relay is chosen at random. It is not traced, and neither is why 0.7.0 escapes it.
In the tenth, the edit left at once and got no receipt in time. The eleventh was of a user who was being added again, which is a known issue.

With kills in place of pauses, seeds 8123 and 8125 had three violations, all of that known issue.
**The device that reached no relay for 9 s did not recur.** In eight such outages no device was without one for over 1.3 s. One event in many outages was all there ever was, so its line stays in the known issues.

## One fault after another

In [this workload](the-last-check-of-0.8/in-a-row.toml) one relay fails for 6 s in every 8, sixteen times, on nodes that are nearly idle. Seed 7101 had `--scale 0.3`, and seed 8121 `--scale 0.5`.

| Build | Seed | Stalls over 3 s | The one-way cut, s | The worst of the rest, s |
|---|---|---|---|---|
| 0.7.0 | 7101 | 1 | 4.1 | 2.9 |
| 0.8 before devices bore lateness | 7101 | 3 | 4.2 | 3.5 |
| With the first rules for that | 7101 | 5 | 4.2 | 4.6 |
| 30293ce5 | 7101 | 5 | 5.6 | 3.4 |
| 30293ce5 | 8121 | 3 | 6.8 | 3.2 |

The first rules bore a silence for 2 s longer after a false alarm, and two pauses cost just about that much more. That rule was taken out before 30293ce5.
In the one-way cut, the slowest devices had left the cut relay within 1.6 s, and waited at the next one. Why is not traced. Even a first pause takes 2.4 s, in 0.7.0 too, so there is little slack.

[A second workload](the-last-check-of-0.8/after-load.toml) gives three relays 4% of their time for 10 s, and then fails one. On 30293ce5, at seed 8122, all six failures cost 2.8 s or less, and the slow spells up to 6.0 s.
At seed 7102 the two earlier builds of 0.8 took up to 3.4 and 4.3 s for the failures, and 7.5 and 8.3 s in the spells.

## The other runs

The recorded loads use a program and a checker that share no code with the lab. Their devices are full ones with stores, in groups of uneven size and heat. They edit, restart, go offline, and add, remove and revoke each other.

| Run | Seed | Faults | Size | Result |
|---|---|---|---|---|
| The lab's `faults` at half its scale | 8124 | Every kind in turn | 497,000 edits, 867 changes | No violation |
| The audit, `--full --trim` | 8111 | The first list | 23,900 entries | All 20 rules hold. A move of shards took 105 s, and a write in it 48 s. |
| The audit, `--more --fragile` | 8112 | The second list | 10,600 entries | **`work_goes_on` is broken 34 times**, and writes took up to 132 s, at a load of over 300. The other 19 rules hold. |
| The same with three teams and real-time priority | 8112 | `full_disk` and the list's last four | | All 20 rules hold, and writes took up to 11 s. |
| Load 1 | 8101 | Kills, pauses, cuts, loss, lag, slow, full, empty and old disks, beside 45 moves | 9,671 edits, 446 changes | Passes |
| Load 2 | 8102 | Nodes replaced, also by `apply`, and killed meanwhile. Empty and old disks. | 18,035 and 737 | **Fails** |
| Load 3 | 8103 | Empty and old disks within cuts, damage, three relays down and copies of devices, beside 19 moves | 5,112 and 196 | **Fails** |
| Load 4 | 8104 | Up to five relays replace nodes at once, under kills. | 1,072 and 30 | Passes |
| Load 5 | 8105 | `apply` under kills and pauses, and empty and old disks | 5,414 and 189 | Passes, with starved devices |
| Load 6 | 8106 | As load 2, without `apply` | 7,970 and 383 | Passes |
| Load 7 | 8107 | As load 3, without damage and with real-time priority, beside 36 moves | 8,491 and 455 | Passes. The slowest save took 16 s. |

The audit's checker caught all 62 forgeries in each record. Without priority, single edits of loads 1, 2, 3, 5 and 6 took 37 to 92 s to be saved.

### The two loads that failed

In both, some open boards lacked saved edits when they were read 25 s or more after the last fault: four in load 2 and nine in load 3. Those that were looked at said that they were not synced, and all were whole at the end.

- In load 2, three dropped nodes also never exited. The tester had combined two kinds of fault that its rig cannot play together, so old nodes had wrong routes to new ones. One of the three never got a trunk to its heir. Loads 4 to 6 play the kinds apart.
- Load 3 ended at a load of over 300, and all its groups were slow. That is the likely cause, since load 7 passes, but it is not proven. The checker also counted four lines of the nodes' logs, which rightly report the damage that was played.

## The documents

The shortened guarantees were compared with those of 7ba519e4 and of 0.7.0. These conditions had been lost, and are back:

- The guard against made-up Welcomes needs this release on the device and on the link's maker.
- A device objects to a wrong snapshot only while it has the board open.
- Only honest relays erase a deleted account, and backups keep it.
- A member with changed code can read a deleted group that is kept, and an admin can delete an owned group's versions.
- Relays may move a shard at once only between running nodes.
- Earlier stores open only after the upgrade's steps.
- A renewal hides deleted content only once it is confirmed or presented, and an add waits for it however long that takes.
- A device's store is not encrypted by default.

## What was not checked

- Lying relays, power cuts, quotas, tokens and buckets.
- Browsers, the npm package and the app.
- Owners, purges, detached boards, deleted accounts, objections and what a newcomer can read.
- Mixed releases, earlier stores and the simulator's seeds.
- The brief's scale, and failover at nodes that are really overloaded. These nodes were idle, or slowed by signals.
- Pages other than the guarantees and the README were not compared with their earlier text.
