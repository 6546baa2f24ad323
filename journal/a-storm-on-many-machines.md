# The storm on separate machines

## The problem

On one machine the full storm raised live p99 by 46 to 83 ms, where 10 are allowed. That machine was full, so the figure could
not tell the relays' fault from the lab's.

## The machines

Washington's four nodes had a machine each, and the other relays one of six cores each. The crowd had four of eight cores, and the
live devices one more. Delay and loss came from tunnels that run on the same cores. Machines lose time to their hosts, and
share their hosts' network with others.

Two instruments did most of the work. The live devices' history gave percentiles *for each second*. And a bare UDP echo, 100 times a second
from the live devices' machine to each of Washington's, showed what no change to the relay's scheduling could have mended.

## What was found

Seen is the excess at p99, in ms. Every run served 1.02 bytes for each one needed, unless pacing was off, and none had a violation.

| Commit | Washington's cores a node | Seen: calm, storm | Last board | What it showed |
|---|---|---|---|---|
| a111aa3 | 4 | 11.7, 13.9 | 12.8 s | It can be met. But "saved" went from 20 to 119 ms, and stayed there. |
| a111aa3 | 4 | 11.7, 22.3 | 15.5 s | One slow node was 90% busy for 13 s, with spikes of 340 ms. |
| a111aa3 | 4 | 12.2, 22.4 | 17.4 s | For the first 2 s the machines were full, and the echo took 50 ms too. |
| The same, pacing off | 4 | 12.0, 1,098 | 14.2 s | Live devices fled to Frankfurt, and stalled for 5.5 s. |
| 773b6f2, one handshake thread | 4 | 15.3, 39.9; void | 23.5 s | No help. Greetings took as much processor time as handshakes. |
| 773b6f2 | 8 | 13.8, 171 | 14.3 s | Processors were 35% used, and the echo lost up to 45% of its packets. |

**"Saved" stayed slow.** We first suspected the returning node's disk, then its trunks. But the slow 40% were spread over every board, some devices had
none, and each was late by just the way to the *second* nearest relay. Devices were still asking the
[witness](what-an-edit-builds-on.md) that had been quickest during the outage. They now race the witnesses again when the relays in reach change,
and at growing intervals. Choosing by the round trips in a relay's pong would need no race, but a gateway that owns nothing knows none.

**Greetings** were checked at full priority, in one queue with commits. They now have threads of their own, at the handshakes' priority.
Pacing handshakes to a fixed rate was not built: it would also hold up the devices of a relay that has just failed.

**The network is a queue too.** All earlier pacing protected the main thread. With enough processors, four nodes sent 850 MB/s, and
50,000 TCP flows then fill whatever is narrowest. Live edits meet the same drops, and each costs a device 200 ms.

| Option | Outcome |
|---|---|
| Cut the rate when all trunks show a standing queue | Not built. A busy node looks the same, so it needs a floor that still serves the storm in 30 s: 100 MiB/s, for the busiest node's 2.6 GB. That is nearly the fixed rate below. |
| Read each device's delay from the kernel | Not built. A phone's own link hides the relay's. |
| A lower default: 128 MiB/s a node, from 400 | Chosen. It spends the time that the target allows. An operator with a slower link must lower it. |

## Outcome

Four runs in a row at b4cd97e, on fresh machines, with eight cores for each of Washington's nodes. Three relays had four cores and the crowd's
machines seven. None was void or had a violation.

| Run | Seen: calm, storm | Rise | Washington alone, in the storm | Saved: calm, storm | Last board | Served for each byte needed |
|---|---|---|---|---|---|---|
| 1 | 16.5, 20.4 | 3.8 | 40 | 31, 47 | 20.3 s | 1.02 |
| 2 | 18.1, 24.7 | 6.7 | 33 | 27, 42 | 19.0 s | 1.03 |
| 3 | 19.8, 20.4 | 0.5 | 23 | 28, 32 | 19.4 s | 1.02 |
| Pacing off | 18.4, 545 | 526 | 1,262 | 33, 692 | 25.0 s | 1.14 |

What these do not show:

- The hosts were busier than before, so calm was 17 to 20 ms and not 12. That flatters the rise. Against 12 it would be 8, 13 and 8.
- The measure is over all regions and 40 s. Viewers in Washington alone rose by 23, 15 and 3 ms, and the second and third second of
  the storm reached 190 ms. The network still drops packets while 50,000 devices shake hands.
- The four-core machines missed by under a millisecond in two runs of three, and were not tried again after the fixes.
- In run 2, while Washington was away and Frankfurt took 42,000 edits a second, editors stalled for up to 7.6 s. Frankfurt's machine was
  sending about 2,000 TCP segments a second again, on links with no loss set, and its main threads had time to spare. So we put it down to that
  machine's tunnel. The other nine runs stalled for 1.4 s at most there.
