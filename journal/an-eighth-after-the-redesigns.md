# An eighth of the peak, with bridges and the ladder

## The question

A standby now bridges its session's stalls, and a slow node gives up cursors and signatures before devices. Both were built against stalls and slow shares that we made up on one machine.
On rented machines, whose hosts withhold processors when they like, do they shorten the slowest 1%, or add to the load? And how much of that tail do the machines themselves set?

One machine carries one cell, and never showed the alarms and moves of [the last eighth](an-eighth-of-the-peak-on-0.8.md). An eighth is the smallest size with several cells at full load.
Machines differ more than builds, so the build from before the redesigns plays on the same ones, in turn.

## First, the calm tail on one machine

`workday`'s p99 had gone from 45 ms to as much as 141, and we had blamed the devices' new handshakes. **That was wrong.** The lab's table put 76 to 95% of the slowest 1% on detours.
In set-up a node had called itself slow for 3 s, because requests had waited 1.7 s, and had sent its devices away for 20 to 60 s. Half a minute later 1,741 of 32,000 were still at another relay. One device in a hundred that is away sets the p99.
Requests' waits now send nobody away, and a device is [home within seconds](bridging-stalls.md).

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
