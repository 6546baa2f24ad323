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
| A node's strain must exceed the round trip to its nearest ready peer, up to 160 ms | It was 80 ms everywhere, which is less than any detour. |
| A node whose requests wait tells its peers that it has little room | In the set-up of the whole peak, 27 of 160 nodes were slow at once although all were full. Peers that put off their requests looked idle. |

[This patch](coming-home/switches.patch) has a switch for each but the last, and prints what a far device knows as it is first used.

One run with those six had **a seen p99 of 127 ms against 159, and a saved p99 of 100 against 154.** It had 1,434 devices away after the warm-up and 360 at the end, so it began worse, and none had been sent away.
No change has a figure of its own on real processes. In the simulator, the script of a device that began far away fails without the first.

## What it does not do

**Detours are still 57% of the slowest 1%.** A device goes home only once it is used, and its first edits presumably take the detour meanwhile. The root is the timing by one ping that includes admission.
Next, a connection should be pinged again before it is judged too far, and a board's opening should start the look.

**A node that tips over is now waited for.** Bridging nodes that said they were late had hidden the seconds until such a node sends its devices away. Without it, `slow_machines.rs` has a p99 of 840 ms at a fifth of a processor, against its limit of 231.
With the switches above in nine combinations it had 820 to 860, so none of them matters there. The decision must come sooner when a standing wait keeps growing, or bridging needs a budget.

A slow gateway does not hand devices to a sibling. In a cell the gateway is also the board's owner, so a sibling would wait for the same node.
