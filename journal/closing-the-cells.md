# Closing the cells

## The problem

A node's work grew with the size of its relay. At the whole peak on 0.7 a node had 117 trunks and sent 1,800 pulses a second, and the central relay's nodes sat at their cap of connections.
A device that changed gateway left its standby in the old cell, and that node then needed a trunk to the new gateway.

## How it was measured

`closing-the-cells/town.rs` plays 60 devices on four cells in the simulator, for ten minutes. They switch boards as `workday`'s do, and each has nine idle groups. `switches.patch` turns each change off by itself.
Each row is one run. They were played before the simulator had separate generators, so a switch can also change which boards share a cell. That is why the moves vary.

| Messages in ten minutes | To other relays' other cells | Pulses | Handshakes | Moves | Pongs | Witnesses |
|---|---|---|---|---|---|---|
| Every change off | 140,588 | 304,784 | 94 | 94 | 9,922 | 7,937 |
| **Every change on** | **0** | 284,791 | 204 | 102 | 7,686 | 7,496 |
| Without: the standby follows | 159,092 | 357,340 | 102 | 102 | 7,637 | 7,519 |
| Without: a watched viewer waits 15 s to ping | 0 | 284,792 | 204 | 102 | 8,922 | 7,488 |
| Without: a routine question draws no ping | 0 | 284,759 | 204 | 102 | 8,754 | 7,438 |
| Without: a change of gateway keeps mail's witnesses | 938 | 280,594 | 195 | 98 | 7,729 | 7,828 |
| Without: a closed board asks one relay | 0 | 284,747 | 204 | 102 | 7,687 | 7,753 |

A node here has three devices, so few of the old stray pulses had a second listener.

## The standby follows

| Option | Verdict |
|---|---|
| Drop the standby at the move, and dial as usual | The first trial. The device has none for up to half a minute. |
| Keep it, and tell it the new gateway until its successor answers | One `Watch` opens a trunk and draws pulses for 30 s, so a busy relay would still have them all. |
| Dial the new standby first, and then move | It needs a second kind of standby, and a rule for when that dial fails. |
| **Move, dial the successor at once, and let the old standby go on watching the old gateway** | Chosen. It still covers a relay that fails whole, and a socket that closes. |

It doubles the handshakes of a board switch. A node that alone freezes in the half second after a move is noticed only once the successor has answered.

At first, a standby that had no successor after 3 s was told the new gateway. The simulator showed no stray pulse, and real processes showed that I was wrong.

| Real processes | Pulses a second, for the mean node | Trunks to other relays' other cells |
|---|---|---|
| Release 0.7: `workday --scale 0.15`, eight nodes a relay | 223 | 10.6 |
| That first version, on a far busier machine | 132 | 5.6 |
| That first version at `--scale 0.04` | 76 | 1.1 |
| An eighth of the peak on four nodes a relay: 0.7, and that first version | 260, 348 | |

One stray device keeps a pair of nodes pulsing, and a node has thousands of devices. So no share of strays is small enough, and a standby now never names a gateway outside its own cell.
The price is that a stray device notices by its pings when its gateway alone freezes, which takes up to 5 s.

With that, the same run at `--scale 0.04` had **33 pulses a second for the mean node and 58 for the busiest, and no trunk to another relay's other cells.** It was valid and had no violation.
It is one run, and the final code has not been played at `--scale 0.15`.

A script with a fault at each moment of the move found an older gap. A watcher forgot that a gateway was silent as soon as its last standby had moved in, so the next to come got no warning and took 1.1 s. It now remembers that for its peers.

## Standbys go where there is room

With 6,400 devices a node and one standby each, the mean node is at 67% of a cap of 19,000. So staying under 70% takes an almost even spread, which a fixed share such as two boards in three cannot give.

| Option | Verdict |
|---|---|
| Refuse standbys beyond the limit, first come first served | It splits teams, whose members then wait for the way between two relays. |
| The node publishes a share, and devices compare it with their board | It needs a control loop, and a way to reach devices that are not connected there. |
| **Each standby names a rank that its team shares, and the node asks the highest to leave** | Chosen. The threshold finds itself. The device remembers it for an hour, so a board switch dials no relay in vain. |

A node does this only after 40 calm seconds, and for 100 standbys a second, since a crowd that is passing through would otherwise cause more moves.
In the simulator, with 40 devices and a cap of 26, no node keeps over 18 connections and nobody dials once they have settled. At an eighth of the peak, the median calm node had 12,326 connections and the fullest 14,095, where the fullest on 0.7 had about 16,600.
**That is 74% of the cap, and misses the 70%.** Nodes often called themselves slow in that run, and then make no room. It cost about 180 handshakes a second, beside 530 for standbys that follow.
The price is that some teams fail over to a further relay. The older spreading by `prompt_sessions` stays, because devices of 0.7 know only that one, and because it answers another question: whether the node could serve them.

## Pings and witnesses

A viewer whose standby watches its gateway now pings after 15 s of quiet, in place of 3. The price is that it notices the failure of its own path that much later.

I had not expected the second cause. A routine question's answers wait up to a second for a frame to share, and the device pinged after half of that. The two together save 23% of the pongs.

A closed board now asks one other relay, and the rest only if that one is silent. One answer was always enough, and the own relay could always drop the other. The promise of 20 minutes is unchanged.
This and the kept witnesses of mail save 3% and 4% of the witnesses. Most of the rest are for open boards, whose intervals are promised.

I did not batch closed boards by node. A device with twelve groups has them on about ten of 32 nodes, so there is little to batch. It would pay for people in hundreds of groups.

## TLS resumption gains nothing

`resumption.rs` times 1,000 handshakes in memory, three times each in turn.

| Median | The node, µs | The device, µs | Bytes |
|---|---|---|---|
| In full | 72, 83, 77 | 108, 123, 114 | 577 |
| Resumed | 74, 79, 74 | 74, 78, 73 | 828 |

The node saves one Ed25519 signature and spends as much on the ticket. The key exchange and the round trips stay. A relay's nodes would also have to share a ticket key. So it stays off.

## Staying put for a short visit

In the same town, a device waited 30 to 45 s before it followed its board, in place of 3 to 4.5.

| In ten minutes | Handshakes | Moves | Subscriptions | Submissions that cross nodes | Messages within relays |
|---|---|---|---|---|---|
| It moves after 3 s | 204 | 102 | 1,712 | 1.3% | 121,442 |
| It moves after 30 s | 92 | 46 | 928 | 5.9% | 118,507 |

Staying put halves the cost of switching. But 6% of edits then depend on two nodes, and an owner behind another gateway is left after 0.9 s, where a frozen gateway is left after 0.3.
That is over the slowest 1%, which matters more, so the wait stays at 3 s. A device could move at its board's first edit instead, which I have not tried.
