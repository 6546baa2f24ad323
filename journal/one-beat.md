# One beat: cutting what a node pays whatever it carries

## Problem

A node cost about 0.31 core from 400 edits a second on, which by itself was the whole target for `workday`. It kept four clocks:
turns every 2 ms, batches every 4, and syncs and links every 2. Each had its own wake-ups and packets, and their waits added up.

**The target was missed.** These steps took 5% off `workday` and 12% off `steady --scale 0.6`, and the key tables about 0.03 core a node more.

## Steps

Cluster figures are single runs on 15 virtual machines with four cores each, at `--time-scale 0.4`. Causes are thousandths of a core in one node's profile.

| Step | Its own figure | What it costs |
|---|---|---|
| One beat of 5 ms, with a rest that only a sync or a job interrupts | Syncs an edit 0.098 to 0.071 on `workday`, and 0.124 to 0.077 on `steady`. With the next row, wake-ups 0.52 to 0.37. | On `steady` the median rose by 1.9 ms seen and 1.5 ms saved. p99 went from 28 to 27 and from 45 to 39. |
| [Banks of sockets](threads-or-processes.md) in place of rayon's writers, which spun between turns | Waking and sleeping, 43 to 13, shared with the row above | One more copy of what devices send |
| Witnesses share a signature, 16 at most | Signatures an edit 0.78 to 0.54. Signing's share did not visibly fall (16, then 17). | Up to 131 more bytes in a witness |
| Tables of the multiples of each relay's key | Checks 43 to 15, at about the same number of checks a second but on different workloads | 3.2 MB a node |
| A tail's memory is used again from an eighth of its size on | Not measured alone. Page faults were 46 at three times `peak-slice`, and 3 to 7 at its own size. | A busy node keeps two tails resident |

The first three rows were timed together with the scheduler and with the first option below: 4.65 to 4.43 cores on `workday`, and 2.95 to 2.60 on `steady`.
Each was not built alone, so only the counts can be put down to one step.

A quiet node must not wait for beats. Beats are therefore a token bucket: eight are saved up, and a node rests only when it has none.
That also replaced the driver's count of quick turns.

## What did not pay, or was not built

| Option | Result |
|---|---|
| Check the signatures on far origins' batches together, every 24 ms | Built (`one-beat/check-together.patch`, against 39a753f). Checks went from 49 to 41, and it stored records before their signature was checked. Tables did better and change no rule. |
| Huge pages at all loads | 4.37 cores against 4.43, which is noise, for 11% more memory |
| Only two peers sign each batch | Not built. It saves about 10, and needs a way to ask for a receipt when one of the two fails. |
| Receipts share a root, as witnesses do | Not built. It saves about 8, and changes the pledges that disks hold. |
| Fewer pings | Not changed. They are 0.35 an edit, or about 12 a node, and an editor's pings between gestures are what finds a silent relay in time. |
| Fewer bytes to disks | Not changed, at 3,000 to 4,900 an edit. The log's thread spends its time on the two trips to the disk for each sync, and not on bytes. |

## Against 83570da and NATS

On one quiet machine with 32 cores, in turn, with the steps of cbc3f63 on top of 7325467, so before live edits had their shorthand.
`peak-slice` without its faults and idle groups, measured for 15 s. Waits are the excess at p99, in ms.

| | 83570da | With these steps |
|---|---|---|
| At its size, one node: µs an edit; seen, saved | 287; 16, 31 | 345; 19, 33 |
| Twice its size, one node | 230; 22, 46 | 266 to 276; 36 to 77, 60 to 121 |
| Twice its size, two nodes | 374, 397 | 350 to 367 |

So on one node it was **dearer** than 83570da, where the target was half. Devices had meanwhile begun to dial standbys, and so short a run has those handshakes
in its measured time. They were 11% of a node in a smaller run. That is probably much of the difference, but no run without standbys has shown it.

`steady` cost 181 and 183 µs an edit in two runs, and NATS JetStream 2.15.1 513 and 524 on the same twelve processors: 2.8 times as much, against a target of 3.
Its seen p99 was 21 and 27 ms, and its saved p99 35 and 37, against targets of 20 and 25.

## What is left

One node of `steady --scale 0.6` before the key tables: 2,460 edits a second of its own, and 12,300 stored.

| Cause | Thousandths of a core | |
|---|---|---|
| Devices' sockets, TLS and fan-out | 150 | 14,200 writes a second, at 5.6 µs each in the kernel |
| QUIC, parity and UDP | 70 | 1,300 packets a second each way, against a floor of 1,000 |
| The log and flushes | 51 | 200 µs for each sync |
| Checks and signatures | 58, now about 30 | Five checks and six signatures a beat |
| Storing and sealing records | 66 | About 4 µs for each, mostly misses of the cache |
| All else | 93 | Interrupts, waking, jobs and epochs |

About 0.16 core a node still comes with the beat. Only a longer beat would cut that much further, and each millisecond adds up to two to seen and three to saved.
An edit is saved after three waits for a beat and two syncs, so its median excess is already 21 to 23 ms, and no beat that saves CPU meets 25 at p99.
**Wrong guess:** I expected one beat to halve the fixed cost. Turns fell only from about 410 to 345 a second, since the end of each sync takes a second one.
