# Reactions that make less work than they save

## The problem

At the whole peak on 0.7, two cells collapsed at all five relays. A collapsed node took 1,567 new connections a second, against 90. Devices made three of the loops:

1. Any prompt pong ended a device's backoff, and any change in `reachable` ended its pauses. A node that is too busy to serve still gives both.
2. A device that left a node dialled the same cell at the other four relays.
3. A false alarm dropped every subscription at the slow node, made them all at the standby, and made them all again on the way back.

A slow node also looked well as soon as its devices had left, so they all returned.

## What each rule gains

`closing-the-cells/town.rs` plays 60 devices on four cells in the simulator for two minutes, and `switches.patch` beside it turns rules off. Each row is one run.

| Fault | Rules | Handshakes | Moves | Subscriptions |
|---|---|---|---|---|
| One cell's nodes lose each other for 3 s in every 4 | Neither | 2,097 | 583 | 11,434 |
| | The backoff alone | 1,112 | 403 | 8,409 |
| | Remembered nodes alone | 504 | 470 | 10,047 |
| | **Both** | 506 | 462 | 9,982 |
| Two nodes stall for 0.9 s in every 2 | Nodes are not remembered | 165 | 180 | 2,778 |
| | **They are** | 91 | 114 | 1,826 |
| Every 5 s some node stalls for 0.4 s | A false alarm drops subscriptions | 28 | 153 | 2,184 |
| | **It keeps them** | 28 | 153 | 349 |

The backoff adds nothing where there are other cells to go to. It is for relays of one node, and for trouble in every cell. The rows without it only approximate the rule of 0.7.

## The backoff

It ends when the device has been served for 3 s: an edit saved promptly, or its subscriptions answered and a prompt pong that does not say busy. What relays say meanwhile changes only the order of its dials.

My first version applied that to every dial. A device that had long been at a relay without a majority then made five dials in a minute, and missed the only relay in reach.
So there are two clocks. A dial that reaches no node has cost none anything, and is held back only until a prompt pong, as before.

A model tester then found that after 50 s with two relays left, a device whose relay died waited up to 8 s to dial the other. On 0.7 that took 0.3 s.
A session that has served and then closes now earns one dial at once. So does one that falls silent, once in 15 s.

## Nodes are remembered

The device keeps what it has seen of each node itself. Hearsay is not kept, so a liar cannot turn it against others.
A remembered node counts as busy only while the device's own trouble is load. One that is stuck, cut off or unanswered still tries everything.

My first version passed over a cell for a fixed 10 to 15 s, and forgot a node's trouble whenever another relay missed it. Under the flapping fault it made 694 moves, against 290 without the memory. The time now doubles, and only busyness is forgotten.

A model tester found that a device which had been sent elsewhere kept no standby, since the best relay for one was the one that it had left. It now takes the next, within the usual half minute.

At first, nodes that were busy or had turned the device away also counted towards passing over a cell. At an eighth of the peak, many of the slowest edits then waited for a slow owner behind another cell's gateway.
Only a lost majority or an unfinished handshake counts now. That has not been measured again.

**What is left:** another cell's gateway says that it is ready although the board's owners are not. Its devices find it stuck, and move on about every 6 s.

## A false alarm

| Option | Verdict |
|---|---|
| Ping first, and move only if no pong comes | It adds that wait to every real failover, and a stall that has lasted 165 ms seldom ends in the next 50. |
| Void only the open boards' shards at the former gateway | Those are the dear subscriptions, and with one node a relay they are all of them. |
| Read from both relays until it is settled | Every rule about heads, epochs and removals assumes one relay. |
| **Put the session aside, and answer its subscriptions locally on the way back** | Chosen. To the rest of the device the return is a new session, whose heads come at once and whose live records follow from them. |

The former gateway keeps everything for as long as its pong could still be prompt. Closed boards and mail move to the standby only after that half second.
A board that was behind, has a second story or retired logs, or whose group is changing, subscribes again. So does a space's list. The open board still costs one subscription at the standby, and a round of witnesses at each end.
