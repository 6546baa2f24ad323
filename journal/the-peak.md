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

## The full run

It held the rate for five minutes, and no device lost or misordered anything. But 304 of 160,105 teams never finished
set-up, so the history is not clean.

Set-up drove every owner to its limit, and two on slow machines fell silent for over 1.5 s again and again. Each time,
their gateways moved to another relay's owner, and moved back at the first answer. Each move restarts the sessions, which
subscribe afresh: more work for the owner that was already behind. A restart also clears a device's timeouts, so
the device never counted enough failures to leave. A lying relay could have held a device that way for good.

Pausing owners now and then did not reproduce it. Pausing one for 2 s in every 2.1 did, with the same message. A
gateway now keeps a relapsing owner on probation, and a device leaves after five restarts in a row
(`crates/sim/tests/edits/restarts.rs`). With the same pauses on real nodes, 41 failed enrolments and 612
unfinished teams of 2,000 became none. The peak has not been run again since.

## Sizing: few busy nodes or many quiet ones

The same 240 nodes cost 53 cores with 30% of the devices and edits, and 99 with all. With all the devices and a fifth of
the edits they cost 69. So much of the bill is for beats, syncs, links and pings, whatever is edited. Three nodes a relay at 8 to 12% cost 167 to 201 µs.

Fewer nodes would have been cheaper, and I chose more on purpose: with 80 owners the slowest machine decides, and one
of them fell behind even so. On these machines neither layout gets near 50 cores.

I cannot say how much of the tail is the machines'. With 300,000 devices spread over 781 machines it was 31 and 46 ms.
In the full run it was already 224 ms at a fifth of the load, just after set-up and with one owner's main
thread still full. It never came below 140 ms, and one owner in 80 carries more than the slowest 1% of edits. At the
peak the median alone was 32 ms, with owners' main threads 39 to 92% busy.

## What I would do differently

Adding 559 machines in the middle of the run took eight minutes, left no time for a second attempt, and may have
disturbed the first. The relay failure and the storm were therefore played at 30%, and the burst not at all.

All runs used 9,000-byte packets between relays. Those from e97009a on had a fault, since mended, in which two such packets
lost in one round halved a trunk's window. Its share of the tail is unknown.

The two large reports are in [the-peak/](the-peak), without the rows for single nodes and with three violations as examples.
