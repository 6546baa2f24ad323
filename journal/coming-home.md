# Why devices were away on a calm day

**Both causes lay in the load test's set-up, and outlasted it by a minute.** A node went on sending devices away long after it was prompt again, and a device that had first connected to a far relay hardly looked again. Any crowd of sign-ins would do the same.

## The problem

`workday` had a seen p99 of 124 to 134 ms, where 0.7 has 46, because [2% of devices were at a far relay](an-eighth-after-the-redesigns.md#on-one-quiet-machine). On rented machines it was 8% at the peak.
The link now names a reason for each session, and the lab's table counts moves and absent devices by it.

## What the counts showed

These are single runs of `workday --scale 0.7 --time-scale 0.3` without its large teams, with about 21,000 devices, at real-time priority beside a load average of 250 to 300.

| Build | Away after the warm-up | Away at the end | Seen p99, ms | What the logs and counts said |
|---|---|---|---|---|
| 780c5142 | 6,449 | 3,241 | 324 | All five nodes were slow in turn, ten times in 28 s of set-up. Two had relapsed twice, and stayed slow for 30 s more with nothing to wait for. They told each device to stay away for 30 to 60 s, even in their last second. |
| aa67efaf, with reasons | 843 | 291 | 159 | Only three short fits. 786 and 278 of those devices had never been home, and 4 and 1 had been sent away. |

The two builds have the same ladder, so the first cause comes by chance.
The second is the calm day's 2%. A device that knows nothing takes the first relay to answer. It then times each relay that may be nearer by one ping, which follows the greeting and so waits for admission.
In a crowd that adds 100 ms or more: of a sample of 14 devices whose session was at over 90 ms, 11 had no relay on record as nearer than 98 ms, though the links to their own take 10 to 90. The device looks again after 16 s, and then after 64 s more.
How many the door turned away as well was not counted.

## What changed

| Change | Why |
|---|---|
| A device at over 60 ms from its relay looks again when its session is first used | Distance matters only from then on. It costs at most one more round of dials a session. |
| A device is told to stay away only until its node may take it back, and a quarter of that span more | The node's word that it is busy keeps it away for longer if need be. The longest absence after a last fit falls from 90 s to 38. |
| A node that is prompt sends no more away | They would wait longer on the detour. |
| Viewers leave by board, and devices without a lively board last | An edit takes the detour if either end has moved. A device that is signing in only asks the next node for everything again. |
| A node that sent no viewers away has no hold, and counts no relapse | It does not owe its recovery to their absence. |
| A node's strain must exceed the round trip to its nearest ready peer, up to 160 ms | It was 80 ms everywhere, which is less than any detour. It [had to be eased](bugs/detour-keeps-a-starved-node-in.md) for nodes with few devices. |
| A node whose requests wait tells its peers that it has little room | In the set-up of the whole peak, 27 of 160 nodes were slow at once although all were full. Peers that put off their requests looked idle. |

[This patch](coming-home/switches.patch) has a switch for each but the last, and prints what a far device knows as it is first used.

One run with those six had **a seen p99 of 127 ms against 159, and a saved p99 of 100 against 154.** It had 1,434 devices away after the warm-up and 360 at the end, so it began worse, and none had been sent away.
No change has a figure of its own on real processes. In the simulator, the script of a device that began far away fails without the first.

Detours were still 57% of the slowest 1%, since a device went home only once it was used.

## Distances were timed through queues

An eighth of the peak on rented machines then had 42,000 moves to a "nearer" relay in its storm. Afterwards 10,000 devices were at a foreign relay for that reason. Reading found three places where a queue passed for distance.

| Where | What followed | Now |
|---|---|---|
| One ping, which waits for admission, timed a relay | That relay was ruled out until the next review. | Only the least of four pongs rules a relay out, or lets a device leave it for a nearer one. One pong within 30 ms is enough. |
| After `reconnect_now`, the first pong replaced all that the device knew | In the lab that happens 11,000 times a minute. A late pong made every relay look nearer, so the device dialled up to four, and moved to any that answered 30 ms sooner. | A pong within 30 ms of the remembered figure confirms all five. It takes four to raise one, and a relay that says it is busy raises none. |
| A relay named its smoothed round trips to the others | A device subtracts its own from them for a lower bound. Under load that ruled out its home without a dial. | It names the least, which it forgets by 0.1 ms a heartbeat. |

Reviews now come after 16, 32, 64 s and so on, where their gaps grew fourfold. So a device is away after an overload for no longer than that lasted.
One run of the same `workday` at 58caffb2 then had **nobody away after the warm-up, 3 of 22,492 at the end, and a seen p99 of 56 ms against 127.** Other changes had landed between the two, and the machine was less crowded.
Two scripts in `dialling.rs` show the first two rows. The third has none, and no change has a figure of its own.

Release 0.7 has the same timing by one ping. It has no door, so I presume that its devices' first race more often ended at home. I did not test that.
TCP's own round trip would be immune to a node's queues, but a browser cannot see it, and a proxy shortens it.

## A node that tips over

Bridging nodes that said they were late had hidden the seconds until such a node sends its devices away. Without it, `slow_machines.rs` had a p99 of 660 to 860 ms at a fifth of a processor, against its limit of 231.
A trace of the ladder showed two causes. The average over 3 s took 2 s to reach 80 ms. And the way round, which the strain must exceed, had been timed through the node's own queue and kept, which cost 4 s more. It is now the least round trip.

These are of [switches](coming-home/tipping-switches.patch) on one build, with seed 1. The test stops at its first miss.

| Devices are also sent away | The worst p99 at 0.2 and 0.18, ms |
|---|---|
| Never | 660 |
| Once the average exceeds the true way round | 660 |
| After 7 late ticks; the same, twice as many at a time | 420; 180 and 300 |
| After the standing wait has risen in 3 ticks in a row, twice as many | 260 |
| The same after 2 ticks, four times as many | 120 and 120 |
| After the mean wait has risen in 3 ticks, twice as many; in 4 ticks | 120 and 120; 260 |
| At 120 ms, after queues have not emptied for 3 ticks | 120 and 140 |
| **The same after 4 ticks** | 160 and 140 |
| The same after 5 ticks | 360 |

I took the latest decision that passes. Noise alone often rises three times in a row, while a queue that never empties is an overload. The rule also wants the queue to be longer than in its first tick, since a stall's backlog is longest at first.
What the sooner decision costs in needless moves on rented machines is not measured.

## What it does not do

A device that was warned or sent away goes home no sooner than before, unless a spoilt distance kept it away. On rented machines many stayed away for over a minute, and I did not trace how many of their nodes were still busy.

A slow gateway does not hand devices to a sibling. In a cell the gateway is also the board's owner, so a sibling would wait for the same node.
