# Running the peak

## Problem

Nothing above 2% of the peak had been run, and never with a relay of many machines. The figures for CPU and latency at
400,000 edits a second were a multiplication.

## The machines

Rented virtual machines, with delay and loss added by tunnels that run on the machines' own cores. Three things about
them shaped every run.

- A device's packet costs the tunnel more than it costs the relay. A gateway with 6,000 devices used 0.3 cores, and its
  tunnel 1.1. At 12,000 devices a slow machine dropped packets, and each drop is a 200 ms TCP timeout.
- The same owner costs up to twice as much on one machine as on another.
- Hosts take processor time away: 15 to 35% of a core was common on two-core machines, and up to 105% was seen. A bare
  2 ms timer then fired 15 to 30 ms late at p99. Four-core machines were mostly, not always, spared.

## Steps

Seen and saved are the excess at p99, in ms. Relay CPU is for the node processes alone.

| Share | Commit | Nodes a relay | Seen, saved | µs an edit | What it showed |
|---|---|---|---|---|---|
| 1% | 0ca8f69 | 1 | 29, 258 | 366 | A tail that I blamed on trunk loss, then on syncs |
| 1%, no idle groups | 0ca8f69 | 1 | 25, 27 | 359 | Parity mends the real network's loss: 2 resends in 250,000 packets |
| 3% | 6e89412 | 1 owner, 1 gateway | 178, 116; void | 267 | One-core load machines lose too much time to their hosts |
| 3%, with faults | 4b52d67 | 2 of both | 113, 147 when calm | 321 | Repair under live load was quadratic, and did not end |
| 8% | 4b52d67 | 1 and 2 | 142, 152 | 179 | About 6% of devices sat at a far relay after set-up |
| 12% | e97009a | 1 and 2 | 373, 602; void | 167 | One owner is full at 48,000 records a second on a slow machine |
| 8%, five minutes | e97009a | 1 and 2 | 123, 86 | 201 | 48 for small teams; a change stalls the worker that runs a large one |
| **100%** | 82cf4ae | 16 and 32 | 160, 186 | 237 | Below |
| 30%, with faults | 82cf4ae | 16 and 32 | 31, 46 when calm | 445 | 941 machines, no violation |

**Wrong guess:** the 250 ms tail of the first run was neither loss nor disk. Split by region it matched the distance to
another relay. Devices had left a relay that was slow during set-up, and shunned it for a minute. They now try home again after 3 s.

## The first full run

It held the rate for five minutes, and no device lost or misordered anything. But 304 of 160,105 teams never finished
set-up, so the history is not clean.

Set-up drove every owner to its limit, and two on slow machines fell silent for over 1.5 s again and again. Each time,
their gateways moved to another relay's owner, and moved back at the first answer. Each move restarts the sessions, which
subscribe afresh: more work for the owner that was already behind. A restart also clears a device's timeouts, so
the device never counted enough failures to leave. A lying relay could have held a device that way for good.

Pausing owners now and then did not reproduce it. Pausing one for 2 s in every 2.1 did, with the same message. A
gateway now keeps a relapsing owner on probation, and a device leaves after five restarts in a row
(`crates/sim/tests/edits/restarts.rs`). With the same pauses on real nodes, 41 failed enrolments and 612
unfinished teams of 2,000 became none.

## Sizing: few busy nodes or many quiet ones

The same 240 nodes cost 53 cores with 30% of the devices and edits, and 99 with all. With all the devices and a fifth of
the edits they cost 69. So much of the bill is for beats, syncs, links and pings, whatever is edited. Three nodes a relay at 8 to 12% cost 167 to 201 µs.

Fewer nodes would have been cheaper, and I chose more on purpose: with 80 owners the slowest machine decides, and one
of them fell behind even so. On these machines neither layout gets near 50 cores.

I cannot say how much of the tail is the machines'. With 300,000 devices spread over 781 machines it was 31 and 46 ms.
In the full run it was already 224 ms at a fifth of the load, just after set-up and with one owner's main
thread still full. It never came below 140 ms, and one owner in 80 carries more than the slowest 1% of edits. At the
peak the median alone was 32 ms, with owners' main threads 39 to 92% busy.

## What I would have done differently

Adding 559 machines in the middle of the run took eight minutes, left no time for a second attempt, and may have
disturbed the first. The relay failure and the storm were therefore played at 30%, and the burst not at all.

All runs used 9,000-byte packets between relays. Those from e97009a on had a fault, since mended, in which two such packets
lost in one round halved a trunk's window. Its share of the tail is unknown.

## Slices, to choose a layout

A twentieth of the peak on two nodes a relay loads each node as 40 would be at the peak, for a twentieth of the cost. It leaves out
the traffic between many gateways and owners. Single runs on four-core machines, with *cores* for the ten nodes.

| Share | Change | Seen, saved | Cores |
|---|---|---|---|
| 1/16 | Every node both gateway and owner, 8 ms batches | 47, 56 | 6.4 |
| 1/16 | 4 ms batches and writes | 35, 48 | 6.9 |
| 1/16 | Two nodes on each machine | 37, 56 | 9.4 |
| 1/16 | Huge pages for nodes; a higher priority for them | No gain | |
| 1/20 | The same design on another day, with quiet hosts | 14, 30 | 3.6 |
| 1/10 | Twice the load on each node. Two of ten machines were slow and full, and set-up may have overlapped the first phases. | 110, 251 | 5.8 |

Combined nodes won by far. A team's devices meet at their board's owner, so an edit crosses no link inside a relay, and there are
no idle gateways to pay for. A second node on a machine cost about 0.25 cores for nothing, so I did not split a node's sockets onto a second thread.

The same node cost 0.25 cores on one machine and 0.74 on another with the same processor, all day. A loop of 2 ms sleeps told them
apart fairly well: 20 to 50 µs of CPU a turn on the quick ones, 70 to 90 on the slow. For the full runs I took 37 machines a region and left out the worst.

**Wrong guess:** from the quick machines' 0.11 cores a node and 0.16 for each 5,000 devices, I expected about 50 cores. With 336 of
our machines busy, the median node used 0.5 cores and none under 0.33. We seem to be our own noisy neighbour.

## Three more full runs

| | Commit | Nodes a relay | Seen, saved | Cores | History |
|---|---|---|---|---|---|
| Second | 50fa844 with ee8c9f8 | 32 | 33, 45 | 90 | Seven teams failed in set-up. Nothing else, through a burst, a relay's death and a storm. |
| Third | f82aaad | 34 | | | Given up in set-up |
| Fourth | f82aaad | 34 | 161, 163 | 95 | No violation, but void: one load machine ran out of descriptors |

**The second** found a wrong answer that no seed had. An add was refused because "no user has published keys", for users whose keys were saved.
All were in one node's shards. A device believed an empty answer from two relays even when witnesses showed a record, taking it for
a record of no use. It believed three empty witnesses too, although saved means two relays. With overloaded owners either would do it, and both reproduce in the simulator. Now it takes four that hold nothing,
or two that hold a record and still answer empty (`crates/sim/tests/membership/lookups.rs`).

**The third** set up as fast as 121 workers could, about 12,000 groups a second. The owners of three of the 34 ranges, at all five relays
alike, were full for over a minute, and lost 50 to 79% of a core to their hosts for part of it. They recovered by themselves, but at least 16 enrolments had
passed the lab's 120 s by then. Two of those ranges were on the worst machine of every region, because I had sorted the machines. For the
third I have no cause. My guess is that gateways gave up on one slow owner and moved its work to the next relay's, which was also
at 75%. Two attempts on one machine did not reproduce it: owners with a seventh of a core spent no more CPU than the others, and a group of 2,000
joining cost its owner 80 MB and one second.

**The fourth** was therefore an easier test of set-up: the workers started over 85 s, and the slow machines were spread over different ranges. It left out
the burst and the faults, for lack of budget. Its tail is the load machines'. Each worker checks its own teams, so the runs can be split:

| Seen p99 of single workers | Best | Median | 90th percentile | Worst two |
|---|---|---|---|---|
| Second run | 16 | 23 | 35 | 193, 897 |
| Fourth run | 15 | 23 | 43 | 2,130, 13,763 |

The worst had generator lags of 0.2 to 1.2 s, on machines whose hosts took up to 68% of a core. Without the workers whose own lag was over 50 ms at
p99, one and three of them, the runs give 32 and 44, and 32 and 49. So the target is missed by a little even then. I had meant to leave out the worst load
machine of the second run. Its result had been too large to fetch with the others, so my ranking never saw it.

## A relay dies at the peak

Its 200,000 devices all go to Frankfurt, whose nodes then have twice the devices. In the second run the longest stall was 9 s, and the median worker's 5.3 s.
The generator was 0.6 s behind at p99, since each load machine makes 1,600 handshakes at once, so some of that is its own. A slice with a lag of 2 ms gave 3.0 s.

| Tried, on slices | Longest stall |
|---|---|
| Devices in use wait for each step of a handshake before dialling on, as idle ones do | 6.3 s against 4.6 to 4.9. Dropped. |
| An editor that fails over subscribes to its two mailboxes 5 to 8 s later, which puts off six of its ten witnesses | 3.6 s against 3.0, with a slow machine at 68% before the fault. It is in the second run, but no run showed a gain, so it was taken out again. |
| Not built: spread the devices over Frankfurt and São Paulo | It helps only Washington, which has two near neighbours, and adds up to 28 ms for the whole outage. |

On the slow machine the handshakes took about a second, and the main thread was then full for two more. A sixth of that was reading cold rows from the store.

### On one machine

`workloads/peak-slice.toml` reproduces this without machines: 31,000 devices and five nodes. The generator was 2 ms late, so the stall is the system's. Three runs each, in turn:

| | Longest stall at the failover, s | Seen p99 in the next 16 s | Cores when calm |
|---|---|---|---|
| fa81d8d | 5.1, 5.5, 6.0 | 137, 211, 276 | 3.7, 3.8, 3.4 |
| 484dfba | 7.5, 7.6, 5.3 | 791, 1,532, 120 | 3.5, 3.5, 3.6 |

So it got worse in two runs of three. Those two also had one region at 99 ms while calm, which is the distance to another relay. Two changes were suspect.
Gateways now leave an owner that lags, which restarts their sessions, and a survivor that takes 6,000 devices may well say that it lags. And the late subscription to mailboxes in the
table above was removed, because no run had shown a gain, without a run to show no loss. The slice should have existed before either change.

Each was then undone alone, three runs each in turn. This was on another host and at `--time-scale 0.3`, with no run of unchanged code beside them.

| 484dfba, but | Longest stall at the failover, s |
|---|---|
| With the late subscription again | 7.3, 6.4, 7.2 |
| With owners that never begin to lag | 9.4, 8.6, 8.7 |

So leaving a lagging owner does not look like the cause, and the 99 ms came up without it too, from the warm-up on. The late subscription probably does help, and should be measured against
unchanged code and put back. Neither comes near 3 s.

The reports are in [the-peak/](the-peak), without the rows for single nodes.
