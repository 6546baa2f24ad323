# Large teams at the whole peak

## The problem

At [the whole peak](the-whole-peak-on-0.8.md) cells 5, 8 and 16 broke, and we suspected the teams of 2,000. A join timed out, a reader ended behind, and [slow bursts made a hundred snapshots](what-a-burst-costs-its-cell.md#the-products-share).

## The suspicion was wrong

These are the nodes' own counters of that run, added up by cell.

| | Median cell | Cells 5, 8 and 16 | Cell 27 |
|---|---|---|---|
| From owners to gateways in the burst, MB | 52 | 61, 88, 63 | **1,063** |
| While the relay was down | 212 | 475, 376, 390 | **1,329** |
| In the storm | 382 | 1,397, 1,191, 1,118 | **2,478** |
| Socket writes at the calm peak, millions | 4.8 | 5.5, 5.9, 6.1 | |
| Taken by hosts while the relay was down, core-seconds | 61 | 123, 145, 110 | |
| Consensus messages in the storm, thousands | 65 | **365, 322, 127** | |

So the bursting team was in cell 27, which held. We could not place the other large teams, whose devices are spread over all gateways. The cells that broke had twice the stolen time and a fifth more writes, and once they were late, consensus added to their work.

On one machine, at 7ba519e4, five nodes served [that team of 2,000](large-teams-at-the-whole-peak/bursting.toml) with 0.8 cores when calm, 1.4 in a burst and 0.8 as a relay was killed. Their profile was flat.

| In that run, MB to the team's devices | Epochs and Welcomes | Edits | Witnesses | Pages |
|---|---|---|---|---|
| The burst, 15 s | 2,086 | 139 | 8 | 6 |
| The failover, 6 s | 0 | 39 | 2 | 2 |
| The relay's return, 12 s, with no change asked for | 765 | 62 | 5 | 0 |

A failover costs a large team no more than its devices cost in small ones. What is dear is an epoch in a blank tree, and most of those were not asked for.

## What changed

### Trees are filled gently

A burst blanks the tree, and devices then [rotated to fill it](blank-trees.md), one every 6 s. That fell into the failover and the storm.
The brisk pace is now only for devices that have just been seated. After any later change of seats, each draws its turn again at a pace that costs a member about 3 kB a second, which is one rotation in two minutes among 2,000. None rotates while a relay is out of reach.

| | Before | After |
|---|---|---|
| Simulated, 300 users: rotations in the 70 s after a removal | 9 | 4 |
| Those in a minute with a relay down | 7 | 0 |
| An eighth of the peak: epochs to all devices from the kill until after the storm, MB | 8,043 | 826 |
| The bursting team's seen p99 at the kill, while the relay is down and in the storm, ms | 2,343, 4,063, 2,540 | 877, 799, 1,130 |

The eighth ran once with each build on the same machines. The later build had other changes too, which may share in the waits but not in the bytes.
The price is that removals after a burst stay large for some twenty minutes, where it was about two, by arithmetic.

| Option | Why not |
|---|---|
| No filling, since weekly rotations fill the tree anyway | A new group's keys all come due a week later, and until then each removal costs every member 330 kB. |
| The gentle pace from the start | It would move a new group's filling from before its first edits into its working day. |

### Consensus waits for late peers

A node asked its peers about a stalled change twice a second, and passed the proposal on again, however late they were. So the messages grew with the wait, which they lengthened.
It now repeats a proposal, a question for assents or promises, or a question for the newest epoch only after its own lag and that peer's. Silence is still counted in rounds of 500 ms, and a peer gets at least two questions before it is named.

| Simulated, for each change: messages and kB between relays | Before | Only the inquiry paced | All three | The changes took, s |
|---|---|---|---|---|
| Calm | 78, 16 | 78, 16 | 78, 16 | 0.6 |
| Three relays 1 s late | 269, 138 | 193, 79 | 136, 40 | 3.1 |
| 3 s late | 556, 322 | 346, 156 | 216, 87 | 7.0 |
| 6 s late | 949, 517 | 628, 295 | 501, 250 | 13.1 |
| All five 3 s late | 893, 495 | 575, 218 | 343, 136 | 15.6 |

The times are the same in all three columns. With only two relays 6 s late, 621 messages became 458. At 6 s much is left, since no more than 4 s of a peer's lag is believed, and an inquiry waits 2 s at most. No real run has had a cell this late since.

### Relays hand out the turn to renew

Sharers took turns by their own clocks, and all that were sixth or later, or whose add had not committed, came due after 10 s. In a group of over two admins, one that needs a snapshot now asks its relay.
Each relay lets one admin at a time go ahead, for 3 s, and for twice as long after each that did not finish. An admin that gets no turn in 30 to 60 s goes without, since the relay may be lying. An admin that takes over an embargo asks too, which matters because each one that connects is told to.

| Simulated: snapshots that forty admins begin | With every turn granted | Now |
|---|---|---|
| No commit for 15 s | 40 | 4 |
| No notice arrives for 15 s | 40 | 15 |

### The last sharer goes first

[The slowest add of a burst](embargoes.md#what-is-still-open) took up to 10 s, and nobody knew why. The first sharer of an epoch had asked earliest, so the snapshot of the epoch before often did for it, and it made none.
The later ones waited 2 s for it and then began at several relays at once. Each snapshot that lost the race lacked a deletion, and called for another.
The last sharer now goes first, and the next four ask half a second apart.

| Simulated: 60 changes in a second, beside ten edits a second, six seeds | Before | After |
|---|---|---|
| The slowest add, s | 3.5, 8.3, 7.7, 5.8, 3.5, 7.0 | 3.9, 3.1, 3.6, 2.4, 3.4, 2.6 |
| Until the last newcomer reads, s | 3.4, 4.4, 5.0, 4.9, 3.4, 5.0 | 3.6, 2.9, 3.4, 2.2, 3.2, 2.5 |

The order and the spacing were not tried apart. In two of those seeds a newcomer waited over 2 s, so five relays each asked another admin, and those still raced to about ten more snapshots.

## The two violations

**The join.** A join among 4,000 seats checks every leaf, and 2,000 of them took 284 core-seconds here. The lab gave them four rented cores and 120 s from one start. The five other such teams were set up after 89 to 201 s.
That run kept nothing of the single device, so this is inferred. The lab now fails when no join of a team has ended for 120 s, which a stuck one still brings about.

**The reader** was in a team of 300. Its catch-up began at 337.2 s, and the lab stopped waiting at 338. The lab ends a team's record at a moment when no device is catching up, and devices that never stopped moving left it no such moment. The check is unchanged.
The readers of [an earlier run](a-tenth-of-the-peak-on-0.6.md#the-readers-that-never-caught-up) remain untraced. No reader of a team of 2,000 ended behind at the whole peak.

## What stands in the way

Each figure is one run on real processes, on 32 cores that other work kept at a load of 80 to 380, below the lab's real-time priority. No run had a violation. Readers that yield would starve there, so none did.
Large teams' devices shared 16 processors, and nodes had 8. The runs marked * are of b765b595, and the others of be9624a1.

| | Target | Measured | What stands in the way |
|---|---|---|---|
| The slowest of 300 changes among 2,000, with 510 online | 2 s | 10.4 s, and a median of 2.6. Void. | Three epochs of about 400 kB, which every member must fetch and follow. An add also waits for a snapshot and a lift, so 60 changes take 2.4 to 3.9 s where computing is free. |
| The same with a silent committer, less its own change | 3 s | 6.4 s. Void. | The same, and 1.2 s or more of patience with the committer |
| With all 2,000 online | 2 s | 23 s, where 7ba519e4 took 15. Both void. | Those 16 processors were full for the whole burst. It had six epochs, and the bug below. On rented machines the slowest 1% went from 23 to 19 s. |
| Until the last newcomer reads | 3 s | The lab does not time it. With 510 online the last had joined after 3.8 s. | It follows the lift, so it is about as late as the slowest add. |
| A lone change in `lone.toml`*: median, p99 | 450, 1,000 ms | 573, 1,335 ms | An add needs a lookup, the votes and three relays' receipts for its lift, one after another, which the links make about 750 ms. Removals wait for all five relays. Two thirds of the changes are one or the other. |
| An add to 2,000 boards*, on loopback, until the newcomer has joined | 1 s | 46 to 177 ms in five adds. **Met.** | |
| Until it then reads an old board | 2 s | 59 to 181 ms. **Met.** The add ends after 15 s if every board has a deletion, and after 8.5 s from a second device. | |
| A viewer's download for a lone epoch | 3 kB among 10,000 | 329 kB among 2,000 users in a blank tree. 10,000 seats were not run again. | Each seat has a ciphertext of 82 bytes, and recovery keys double the seats. Only [slices](viewers-follow-slices.md) would end that. |
| `all-hands`*, with 600 devices in place of 2,500: seen p99 | 50 ms | 79 ms, and a median of 13, in a valid run | A gesture's span of 36 ms and a crowded board's tick of 20 ms add up to more than 50. |

**A team's edits still wait behind its epochs.** An edit that is sealed in a new epoch cannot be read without it, and after a removal no other key may be used. There are only fewer epochs now.

### Devices carry epochs back

In the run with 2,000 online, devices uploaded 511 MB in the burst and the failover, where the earlier run had 8. A device that has fetched a later epoch and then gets an earlier one's broadcast takes its relay to be behind, and carries the later one to it.
A script shows that, and it is our inference that it caused those bytes. The eighths on rented machines show no such excess. [A patch](large-teams-at-the-whole-peak/no-needless-carry.patch) passes the script. It came after the release's code was frozen, and no other test has run with it.

In each burst, as many devices left their relay as `Stuck` as there were adds, or removals. That is not traced.
