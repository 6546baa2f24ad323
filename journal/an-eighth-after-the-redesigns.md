# An eighth of the peak, with bridges and the ladder

## The question

A standby now bridges its session's stalls, and a slow node gives up cursors and signatures before devices. Both were built against stalls and slow shares that we made up on one machine.
On rented machines, whose hosts withhold processors when they like, do they shorten the slowest 1%, or add to the load? And how much of that tail do the machines themselves set?

One machine carries one cell, and never showed the alarms and moves of [the last eighth](an-eighth-of-the-peak-on-0.8.md). An eighth is the smallest size with several cells at full load.
Machines differ more than builds, so the build from before the redesigns plays on the same ones, in turn.

## First, the calm tail on one machine

`workday`'s p99 had gone from 45 ms to as much as 141, and we had blamed the devices' new handshakes. **That was wrong.** The lab's table put 76 to 95% of the slowest 1% on detours.
In set-up a node had called itself slow for 3 s, because requests had waited 1.7 s, and had sent its devices away for 20 to 60 s. Half a minute later 1,741 of 32,000 were still at another relay. One device in a hundred that is away sets the p99.
Requests' waits now send nobody away, and a device is [home within seconds](bridging-stalls.md). **That [did not end the tail](#on-one-quiet-machine).**

A valid run beside a load of 100 needed real-time priority for the whole lab. With a large share of the processor alone, main threads still waited for one 45% of the time.

The same histories showed a fault of the lab. The slowest changes were those whose asker it had taken offline meanwhile, for up to 12 s. `commit_ms` now leaves that time out, as edits' waits do, and `commit_gross_ms` keeps it. The p99 stayed above 4 s, so that was not the only cause.

## The first run

Commit bef1340f played [the same timeline](an-eighth-of-the-peak-on-0.8/eighth.toml) with `--scale 0.125 --nodes 4 --seed 85`, on 20 four-core machines for nodes and 36 for 131,700 devices. With eight more workers than before, **the run was valid.** [The whole table](an-eighth-after-the-redesigns/first.md) is beside this entry.

| Seen, ms above the links | Limit | Median | p99 | p99 of small teams | p99 of 271c0805, on other machines |
|---|---|---|---|---|---|
| Peak | 5 to 40 | 22 | 157 | 111 | 975 |
| Burst | 5 to 40 | 22 | 5,439 | 80 | 2,114 |
| A relay killed | 150 | 42 | 473 | 299 | 9,175 |
| Storm | 85 | 27 | 219 | 186 | 2,327 |
| A relay silent | 245 | 35 | 272 | 272 | 4,784 |
| Two nodes at 40% | | 44 | **11,600** | 12,517 | 3,047 |

The peak took 17 cores against a limit of 5.3, or 343 µs an edit. The median main thread computed for 42% of the time, sent for 14% and waited for a processor for 18%.
One reader in the team that bursts never caught up. A fresh device read its board whole, so that was late and not lost.

- **These hosts hardly froze.** [A probe](an-eighth-after-the-redesigns/stalls.py) at real-time priority was never over 59 ms late on a node's machine, although one lost 1.7 cores. So the tail was ours, and the run says little about bridging real stalls. It ended as the slow phase began.
- **Stepping back was forty times worse than dying.** A dropped batch made a node starved at once, and all gateways changed owners. Their restarts counted as a crowd of refugees, which forbids being slow, so all changed back. Open boards then queued behind closed ones. [The ladder's entry](the-ladder.md) has the repairs.
- **One team of 2,000 sets the peak's p99, and the burst's.** Its 2,100 devices share one worker, which was over 70% busy and late by 225 ms. That team has 6% of an eighth's samples and about 1% of the whole's.

## The second question

The repaired build was far worse on a second set of machines, and stayed slow for minutes after a burst. Is that the machines, or the repairs? And is it the bridging of nodes that say they are late, which sent up to 100,000 messages a second?
Both take that size and those very machines, so bef1340f and a build without that rule play there next.

## Three runs on the same machines

All had seed 86, on 56 machines whose hosts took more: one node's machine in ten lost over a core, against 0.6 before. Each build ran once, in this order.

| Seen, ms above the links: median, p99 | [ba89f43f](an-eighth-after-the-redesigns/second.md), valid | [bef1340f](an-eighth-after-the-redesigns/third.md), void |
|---|---|---|
| Peak | 32, 264 | 35, 6,423 |
| Burst | 50, 5,276 | Not comparable |
| A relay killed | 216, 7,143 | 83, 2,703 |
| It stays down | 283, 25,821 | 51, 6,980 |
| Storm | 401, 20,054 | 50, 2,703 |
| After the storm | 311, 9,503 | 29, 261 |
| A relay silent | 256, 9,830 | 56, 4,162 |
| Two nodes at 40% | 233, 5,571 | 51, 6,488 |
| Devices away after the storm | 59,700 | 900 |
| Violations | 0 | 3, of one late board |

The second lacks the worker of the team that bursts, which had not finished when we fetched.

- **The machines decide most.** bef1340f took 157 ms at the peak on the first set and 6,423 on this one. So its first run was luck, and **slow machines still set the tail.**
- **The repairs helped the peak and harmed the recovery.** ba89f43f never got back to a calm median after the burst. Nearly half of all devices stayed away, the median main thread was 98% busy, and 101,000 messages a second were bridged, beside 206,000 ordinary ones. Its median stayed over 200 ms until the run ended, three minutes later.

The third run was 92ec9322 with [a patch](an-eighth-after-the-redesigns/no-late-pulses.patch) by which no node says that it is late. **We lost most of it,** by giving the machines back before we had seen that the fetch was incomplete. [What is left](an-eighth-after-the-redesigns/fourth.md) is all 20 nodes and the eight workers of the large teams.

| | Late nodes are bridged | They are not |
|---|---|---|
| Seen p99 of the teams of 300: relay down, storm, afterwards | 4,817, 4,850, 590 | 1,794, 287, 159 |
| Of the team of 2,000 that has cursors | 11,862, 7,307, 1,020 | 831, 922, 176 |
| Of the team that bursts | 57,672, 42,205, 36,176 | 1,720, 942, 766 |
| Of the teams of 300, beside two nodes at 40% | 477 | 606 |
| Cores after the storm | 26 | 19 |
| Bridged messages a second after the storm | 101,000 | 850 |
| Sessions' restarts in the storm | 158,552 | 7,475 |

So **bridging a node that is short of time most likely feeds the overload.** Its standbys' nodes then serve every viewer a second time, become late themselves, and ask to be bridged in turn. Bridging a stall has no such loop.
That is one run against one, and the hosts took less in the last. The rule is still in the code, since there was no time left to take it out with its tests and run everything again.

The four runs took 172 core-hours.

## On one quiet machine

`workday --time-scale 0.5` ran on 32 quiet cores, in turn with 0.7.0, with fresh seeds. No run was void or had a violation.

| | 1bf4b821 | 92ec9322 |
|---|---|---|
| Seen at p99, ms | 46, 47, 46 | **124, 134, 130** |
| Saved: median, ms | 17, 17, 17 | 25, 27, 25 |
| Saved at p99, ms | 59, 62, 64 | **122, 166, 160** |
| Devices away from their relay | 1, 0, 0 | 573, 487, 684 |
| A change: median, ms | 954, 1,106, 1,090 | 647, 627, 639 |
| A change at p99, ms | 4,751, 4,620, 4,588 | 1,540, 1,360, 1,458 |
| µs an edit | 370, 359, 365 | 337, 330, 320 |
| Bytes an edit, to devices and on trunks | 3,966, 3,892, 4,023 | 3,482, 3,257, 3,351 |
| Memory, MiB | 2,760, 2,560, 2,825 | 2,782, 2,777, 2,868 |

Changes' figures leave out an asker's absence only on the right. Three quarters of the slowest 1% are still detours, so about 2% of devices are at another relay on a calm day, where 0.7 has none. We have not found what sends or keeps them there.

## What to do next

1. Find why devices are away on a calm day. It shows on one machine, in `devices_away`.
2. Take late pulses out, or give them a budget that two late nodes of a cell cannot exceed. Show the loop first on one machine, with two slow nodes in one cell and a burst.
3. At the peak, 10,000 devices were away from their relay and 15,000 sessions restarted in a minute. Each of those costs a detour, so a slow machine should lose shards to its own relay instead.
4. Stores fetched for 7 to 16% of edits at the peak, although they fit in memory and almost no read blocked. Reader threads were prominent in a slow node's profile. Find why a store counts as cold there.
5. A burst among 2,000 still costs that team 10 to 25 s, and its changes 20 s or more.
