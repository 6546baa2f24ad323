# Editors beside starved nodes

## The problem

The audit still failed after [the second round](starved-nodes.md): replacing an operator stalled an editor for 6.8 s, and the new node took 64 s to catch up.

I began with the belief that one relay was starved and four were healthy. The logs said otherwise. The spare's one core ran the new Washington, all of Tokyo and half of Frankfurt.
For half the shards only two relays were healthy, and those had 0 to 3% of their core idle. Tokyo noticed a closed trunk 4 s after its neighbours, and its trunk to the new node took 22 s to come up.

The earlier stand-in had starved the new node alone, which is why it was too mild. This time I built the audit's whole layout, ran 2,250 edits a second with frequent snapshots, and put busy loops on the spare's core.
Each of its nodes then got 2 to 6% of a processor. A temporary patch made every waiting device print its state. The machine was crowded (load 55 to 180), so each time below is one noisy run.

## What the editors waited for

| Waited for | Longest seen | Now |
|---|---|---|
| **An epoch that they did not need.** A new subscription offers the board's snapshots, and a device chose among them only in the newest epoch. Until then it fetched nothing, and so could call no edit saved that built on another's. A removal is withheld for up to 10 s beside a starved node. | 7.0 s, at healthy relays | It waits only if a snapshot could help, and not while the epoch is withheld. |
| Moves that helped nobody. Witnesses named the withheld epoch, or too few answered, and the device blamed its own relay. It then took the first relay to shake hands, often a starved one. | 235 in one run, against 16 after | Neither counts against the relay at first. A slow relay is left only for one that says it is not busy. |
| Their own patience. Strain stretched the gap between dials to 2.4 s and put off the ping, and the first dial went to another starved node. | 3.9 s | A pong names every busy relay. Those are not dialled, and a busy relay whose pings are late is left at once. |

The record of the audit cannot show which of these its editor met. The first fits best: it needs snapshots, which that run had, and it stalls saving and seeing alike, as there.

## Making the starved node useful

| Option | Result |
|---|---|
| Batches 32 ms apart everywhere, and nothing else | 7.5 s of stall against 7.4, and no catch-up in 120 s. So the batches' cost was not what editors waited for. |
| The same only while nodes ask for it | Kept, with the next row. I did not measure the two apart. It also gave nodes a measure of being short of time that lasts beyond one dropped batch. |
| Read the socket before handling anything | Kept. A batch's age was counted from its reading, so one that had lain in the socket for seconds passed for fresh. Such batches took 17% of a node's time, while pings waited behind them. |
| Widen batches when any one peer asks | Shipped first. A review pointed out that one liar, or one relay in a storm, would slow every edit. Two relays must ask now. |
| Send no batches to a node that drops them | Not built. Receiving and discarding them is about a quarter of the new node's time. |
| Check no signatures inside certified epochs | Not built, since it changes what a relay trusts. Epochs are still two fifths of that time. |

| | Longest stall, s | Caught up after, s |
|---|---|---|
| Three loops, before (6038b8e) | 15.2 | 295 |
| Three loops, after | 2.4, 2.2 | 72, 100 |
| Five loops, before | 7.4 | 107 |
| Four loops, part of the way: devices' patience unchanged, and the socket not read first | 3.9 | Not in 120 |
| Four loops, after | 1.6, 2.0 | Not measured |

The load ended 65 s after the replacement in the first two rows and 35 s after it in the next two, so only the first two can be compared.

"Busy" and "swamped" are now two levels of one `Load`. "Lagging" stays apart, as it is no third level: a full disk is swamped and still serves what it has, and it must travel in order with a link's frames.

The audit's own rig, on c874b07, still failed on time. A shard move took 72 s, and editors stalled 4.5 s just after three paused relays resumed. I traced neither.

## Is unfinished work ever stuck?

Badly starved runs had ended with hundreds of violations. I put five relays on one shared processor with busy loops, filled four disks for 12 s, and waited up to 150 s after a load of 45 s.

| Code | Processors | All done after | Violations |
|---|---|---|---|
| c874b07 | One loop until 45 s | 104 s | 0 |
| c874b07 | The same, with more work beside it | **Never** | 501 |
| c874b07 | Three loops until 90 s | 132 s | 0 |
| With the three changes below, but for the last | One loop until 45 s | 102 s | 0 |
| With all three | Three loops, and twelve processors from 70 s | 118 s | 0 |

So nothing was lost, and every run that got its processors back finished. The second row's did not get them, and was not run again with them. But the second row shows a load that kept itself up with no new edits: 400 to 650 dials a second, long after the last one.
I had expected copies of edits to be the cause, and they were not: devices resent only 100 to 180 times a second.

- Devices at a busy relay dialled the other four, which were busy too. They now skip those that their relay calls busy.
- Gateways went from one stand-in to the next, each of which lagged once it had guests. Every change restarted all sessions. A gateway that is short of time now takes no busy stand-in.
- Each failed round of witnesses cost four more dials. A search that meets busy relays now excuses the own one for 10 to 20 s.

In the fourth row, dials after the load were 25 to 40 a second. In the fifth they were still 300 to 400 while the loops ran, since silent relays are dialled too.
The crowding differed between runs, so the times prove no gain. Asking again for receipts without appending is still not built. It would not help after a move, and a move is when most copies are made.

One run of 6038b8e ended with a single device that had not synced for 160 s. Three relays were still starved then, and one had not caught up. It had no tracing. The new code did not show it in two runs of that seed.

## The mixed phase of `faults.toml`

It stalled 8.0 s on c874b07 and 8.4 s on 06b20eb, in runs that were void for 55 and 60 ms of generator lag. São Paulo's editors meet three faults in a row. This is one of them, whose edit waited 6.4 s for its receipts:

| Second | |
|---|---|
| 4 | Its relay is paused, so it goes to Washington. |
| 9 | Washington is cut off with its edit. At 10.5 it is at Frankfurt. |
| 12 | Frankfurt is killed before it has a second receipt. Of Frankfurt's peers one is empty, one has just woken and one has a slow disk. |
| 12.4 | It is home, where the gateway uses Frankfurt's owner as a stand-in. That takes until 13.3 to time out. |
| 14.1 | It leaves for Sydney, the one relay that is not busy, and is saved at 15.0. |

About 2 s of that is not forced: the dead stand-in, and a last move that threw away a submission under way. Neither is mended.

The restart of all five stalled 3.8 s in the first of those runs and 6.3 s in the second. There Sydney's gateway restarted its sessions three times in 1.1 s, presumably for one stand-in after another.
One run each cannot say whether the change between them is to blame.
