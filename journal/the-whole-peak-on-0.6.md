# The whole peak on 0.6

**It failed in set-up, so none of the peak's targets is met.** Five overloaded nodes collapsed and did not recover. One machine now shows a like collapse, and one of its causes is fixed.

## The question

Does a million devices' workday keep every promise through a burst, a killed relay, a storm and a silent relay, and what does it cost?
[A tenth](a-tenth-of-the-peak-on-0.6.md) had four nodes a relay. The whole has 32, so each gateway talks to eight times as many owners, and a failover moves 200,000 devices at once. No smaller run shows what that does to batching and to the tail.

One machine of 32 cores carries a thirty-second of the load. The smallest layout that we expect to give a valid run has 160 four-core machines for nodes, which were half busy in the tenth and must take a neighbour's devices, and 206 for devices.

## Preparation

- **Tried and taken back:** stopping the six groups of 2,000 from filling their trees. In the tenth that made an epoch every five seconds, at about 15 ms for each of 2,000 devices on one machine, which never caught up.
  A model tester found the change not as strict, since it lightened a load that had failed, and also dropped the filling that follows removals. The run had the original load.
- **206 workers in place of 163.** The tenth's shared workers used 2.1 to 2.8 of their four cores. With 163 each would have had 37% more.
- **A silent relay follows the storm**, so one run has both faults.

| On one loaded machine | Result |
|---|---|
| 32 nodes a relay and 2,020 devices, at 27bc11e5 ([report](the-whole-peak-on-0.6/local.json)) | Two nodes' ports were taken, and four devices never finished catching up. |
| The same layout with [the order of events fixed](bugs/synced-before-online.md), a kill, a storm and a pause | No violation. The 160 nearly idle nodes used seven cores. |
| One worker's share for the whole timeline | No violation, 3.2 GB and 1.5 cores. It was void, since edits were made late. |

None of these loaded a node that has 150 trunks, and that is what failed.

## The run

It played 9e268781 with seed 71 on 366 machines with 1,488 cores, with the regions' round trips, 0.1% loss and packets of 9,000 bytes. The shared workers began over one minute.
The 46 workers of the large teams were ready within 93 s. Of the 160 others one was ready after 330 s, where a tenth had needed 112 s for all.
We read every node two minutes into the timeline and gave the machines back, so no fault was played and no history was checked. By then 23,287 of 135,186 teams had given up a step after 120 s, most of them a lookup of users. No node had crashed.
It cost 437 core-hours, of which about 140 went on waits between our own commands.

A *range* is the five nodes, one at each relay, that own the same shards. These are means for one node, and [all counters](the-whole-peak-on-0.6/counters.txt) are beside this file.

| | All 160 nodes | The five of range 10 |
|---|---|---|
| Turns a second | 577 | 8 |
| New connections of devices, a second | 111 | 1,255 |
| Restarts of sessions, a second | 76 | 594 |
| Messages about epochs to other nodes, a second | 1,160 | 6,462 |
| Saves reported to devices, a second | 500 | 2 |

**One range collapsed at all five relays.** Its kernels dropped about half of the trunks' packets for lack of buffer, and the rest waited about a second. Each of the five took all four peers for down. Its devices therefore dialled every relay again and again, and every gateway probed all five.
That kept the queues full, and the state had lasted six minutes when we stopped. A team with a dozen groups and several users has something in a given range about half the time, so the whole set-up slowed.

The trigger is not shown. Washington's node of that range lost up to 1.2 cores to its host early in set-up, and was the node most often reported down. [An earlier release](the-peak.md#three-more-full-runs) also had whole ranges overloaded in set-up, but those recovered.

**The other nodes had little room too.** Nearly all main threads were 80 to 100% busy, with a fifth of the peak's records and the unfinished set-up. The tunnels took another 1.2 cores.
Each node sent 1,765 pulses a second, which is 30 for each of about 59 nodes at which its devices stand by. With four nodes a relay there can be at most 16 of those. How much of that the collapse caused is not known.

## The collapse on one machine

Play [the set-up](the-whole-peak-on-0.6/set-up.toml) with `--scale 0.016 --nodes 12 --owners 1 --workers 6`. After 20 s, pin the five owners' main threads to one processor, and run twelve busy loops on it for 20 s.
These are single runs beside other work, at load averages of 70 to 160. The owners stay on that processor, so the runs show lost throughput, and do not test recovery.

| Layout and code | Records taken a second | What grew |
|---|---|---|
| One node a relay at half the scale, all on that processor | 165 during the loops, and 430 to 790 afterwards | Nothing |
| Twelve nodes, 9e268781 ([log](the-whole-peak-on-0.6/one-machine-before.txt)) | About 500, and 10 or fewer from 100 s on | Questions to witnesses, from 700 to 31,000 a second |
| The same with [a link that waits for its owner](bugs/link-reopened-for-ever.md) ([log](the-whole-peak-on-0.6/one-machine-after.txt)) | About 700, and 13 to 51 from 120 s on | Groups in memory from 3,400 to 23,000, messages about epochs to 30,000 a second, and the questions again |

So it takes separate gateways, and more than one loop feeds it.

**Wrong guess.** We thought that devices' sockets had crowded the trunks out of each turn. But a turn gives trunks 80 ms, and turns took 128.

## Next

The collapse on one machine has [since been mended](owners-recover-by-themselves.md), in another way than these steps.

We did not run the peak again, since one machine still collapses. These come from reading the code, and none is tried.

1. A waiting group asks its peers again every 500 ms (`ASK_AGAIN_AFTER`), in four places. Two add the node's own lag and none backs off, so that work grows with the number of groups that wait.
2. Peers' heartbeats share one socket buffer with the packets of 155 gateways. An owner that is behind could drop the gateways' packets unread, and so keep its majority.
3. Any prompt pong ends a device's backoff, even one from a relay that has no majority.
4. A standby at the node of the same range as the device's own would need four pulses in place of 59.
