# Less work in a failover, and two neighbours to share it

## The problem

After [a move became one round trip](a-move-in-one-round-trip.md), a killed relay [still cost](figures-of-0.6.md) 358 to 500 ms at p99. One node took 6,300 devices in the same moment.
[On separate machines](a-tenth-of-the-peak-on-0.6.md) that survivor then stayed full for the whole outage.

## Who goes elsewhere

Only the last was built. The figures are sums of the lab's delays, with Washington down.

| Option | Verdict |
|---|---|
| Devices that are not editing | Our first plan. An editor at Frankfurt and its viewer at São Paulo are 203 ms apart, against 91 if both are at Frankfurt and 118 if both are at São Paulo. A standby is also chosen long before anyone knows who will be editing. |
| Whole boards, over all four survivors | Up to 214 ms here, and 328 for other regions. |
| Whole boards, always | A small federation would take the detour for nothing. |
| The survivor sends devices on once it is full | Each would move twice, with a handshake, in the worst seconds. |
| **Boards that are edited in one region only, when the standby's node says beforehand that it lacks room** | Chosen. Two in three of them stand by at the second neighbour. An edit from Frankfurt would take 157 ms in place of 46, so boards that span regions stay. |

The chooser is unchanged: for such a device the second neighbour counts as just nearer than the first. The old standby stays until the new one is ready.
An editor cannot tell that another region only watches, so such a viewer does pay the detour.

## Measured

A quiet machine with 32 cores played `peak-slice` with seeds 139001001 to 139001003, and the three columns in turn. We cut it to 4 s of warm-up, 45 s of calm, 4 s after the kill and 7 s more, and left out the idle groups, which that workload does not watch.
So the middle column is the gain of [mail in bulk](dormant-groups.md) alone. *Before* is 9fc6d6dd. The other two are one build, with `prompt_sessions` out of reach or at its default. No run was void or had a violation.

| Excess at p99, ms | Before | Mail in bulk | And spreading |
|---|---|---|---|
| **Seen in the 4 s after the kill** | 457, 317, 285 | 317, 266, 240 | 202, 209, 157 |
| Saved then | 430, 416, 348 | 299, 328, 301 | 219, 258, 223 |
| The longest stall | 1077, 983, 1003 | 882, 907, 1013 | 676, 788, 925 |
| Heads sent, thousands | 17.9, 17.3, 18.0 | 7.3, 7.1, 7.5 | 7.3, 7.1, 7.5 |
| Witnesses sent, thousands | 58, 57, 60 | 30, 29, 31 | 31, 30, 32 |
| **The next 7 s:** seen | 91, 92, 90 | 91, 90, 90 | 89, 90, 90 |
| Seen, above the path through the nearest survivors | 13, 13, 7 | 10, 7, 7 | 30, 31, 31 |
| Saved | 27, 28, 25 | 27, 24, 24 | 51, 50, 51 |
| **Calm:** seen | 8, 10, 9 | 8, 8, 8 | 9, 8, 8 |
| Saved | 24, 24, 24 | 22, 25, 23 | 24, 32, 24 |
| Dials, thousands | 17, 18, 19 | 18, 19, 18 | 29, 30, 32 |
| CPU, µs an edit | 316, 343, 317 | 316, 335, 318 | 342, 354, 347 |

**The target of 150 ms was missed.** Mail alone gains in each pair, but its range overlaps the old one.

Spreading costs a second handshake for two devices in five. All of those fell into this calm phase, which we take to be why its CPU rose by 6 to 9%. It also costs the detour while the relay is down.
The survivor had room on this machine, so these runs show that cost, and not what a full survivor gains. We have not run it on separate machines.

What is left of a move is each open board's heads, page and four witnesses. Putting those witnesses off was not tried: they are also what makes the survivor fetch an edit that reached only a third relay.

## A relay that loses its peers

Its devices were warned and moved, and its pong brought them back until it admitted the cut after 1.2 s. In the simulator an edit took 1.4 s or more to be seen, and now takes 317 to 376 ms in six seeds.

We first had the gateway say that it was alone if it had heard no relay for five pulses. One seed in four still went back, presumably since that count and the warner's end at nearly the same moment.
Now it answers that one ping when it next hears from any other relay, which needs no threshold. On an idle system a false alarm can so last a heartbeat longer. A relay that still hears others and cannot send is not helped.

## A paused owner

Gateways probed stand-ins after 0.6 s of quiet, and then waited for 1.5 s all the same. A quiet owner now counts as lagging. An edit took up to 1.8 s in the simulator, and takes 865 to 918 ms in three seeds. The target is 800.
Neither this nor the last change was timed on real processes.

## A slow disk is still open

With 900 ms for each sync at one relay, a lone typist's edits are seen as quickly as ever. Two who answer each other's edits at once ask witnesses many times a second, and some of their edits took 0.25 to 1.3 s.
Witnesses wait for the disk, so we suspect [what an edit builds on](what-an-edit-builds-on.md). We did not trace it further.

`a_slow_disk_does_not_delay_two_who_answer_each_other` shows it, and is expected to fail. Moves of shards were listed with it, but in three simulated runs each of a planned and a forced move, five typists saw every edit within 0.4 s.
The storm's 1.5 s and the saves of 18 s were single runs on real processes. Scripts [now show](stalls-of-0.6.md#relays-and-load-played-again-for-070) the move and the storm at busy relays.
