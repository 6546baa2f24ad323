# What an edit costs, and how far that is from the floor

**A third of the start's CPU is missed, and this design does not reach it.** `workday` costs three to four times its floor, and the target is about 1.4 times.
No cause is much more than a sixth of the total. The one large saving left is a longer wait, and it was taken only as far as the waits did not show it.

## How it was measured

All runs had a four-core AMD EPYC virtual machine for each relay, the regions' round trips and 0.1% loss. All were valid and had no violation.
Much the same code cost 282 and 318 µs an edit on two sets of machines, so compare only within a run.

Two runs in turn cannot show a step of 1%. So a *trial* switches mechanisms on and off inside one run: each node draws its switches twice a second and logs its threads' CPU time.
A least-squares fit gives each switch's effect on the main, socket and log threads, with a standard error. Switches that change waits follow the lab's phases instead, ten seconds each, in rotation.
A switch that did nothing came out at +2.9 ± 3.1, −1.3 ± 3.3, +1.2 ± 4.4 and −0.5 ± 1.9.

[`trial.patch`](costs/trial.patch) applies to 53a56c8, [`trial.py`](costs/trial.py) fits its logs, and [`causes.py`](costs/causes.py) splits a profile.
Effects are in thousandths of a core for each node. On `workday` one of those is 0.4 µs an edit, and the three kinds of thread used 671.

## Causes and floors

Five nodes, 10 s of `perf record -g`, three minutes into `workday`, with every step that stayed and batches held at 10 ms. The profiled phase cost 334 µs an edit and its like without `perf` 306.
Floors are counts times the unit costs that were probed on busy machines. Those marked ~ are estimates.

| Cause | µs an edit | Floor | The floor's basis |
|---|---|---|---|
| The core: copies, requests, sealing, receipts, witnesses, repair | 60 | 12 | 0.69 records at 17 µs, their cost at saturation |
| TCP writes in the kernel | 52 | 29 | 6.5 at 4.5 µs |
| Fan-out, presence and the banks of sockets | 35 | ~5 | Two misses of the cache for each read or write |
| TLS records, and the trunks' cipher | 28 | 12 | 8.9 records at 1.3 µs |
| Trunks: UDP, QUIC and parity | 28 | ~3 | 0.2 packets, if each batch and prompt receipt took one. There are 0.46. |
| Interrupts, and being preempted by the machines' network tunnels | 28 | 0 | On a real network most of it is outside the process. |
| The log and flushes | 25 | 8 | 0.06 syncs at 128 µs |
| Reading the table | 19 | ~2 | Only backfill has to. The rest reloads boards that were idle for 25 s. |
| Handshakes and greetings | 18 | ~1 | The cryptography of 53 arrivals a second, without standbys |
| Signatures and checks | 17 | 6 | 0.31 at 9 µs, and 0.28 at 13 |
| Sleeping, waking, page faults and the rest | 17 | 3 | One sleep a beat |
| TCP reads and polling | 16 | 7 | 2.35 at 3 µs |
| Changes of membership | 8 | ~2 | Five relays validate 10 commits a second. |
| **All** | **351** | **90** | |

Compaction fell outside those 10 s. It comes about every 80 s, and adds 6 µs an edit.

Most of the distance to the floor is misses of the processor's cache. A node touches about a hundred of its 11,000 connections in a beat, and sleeps in between.
The hottest lines are first touches: of a socket in the kernel, of a connection's keys, and of a block from the allocator, which took about 200 ns.
The same core stores a record for a fifth of the cost when it is saturated, and so warm.

The count of writes is near its own floor too. By the workload's rates about 3.3 carry others' records, 0.7 proofs and 2 cursors, and each is due within a wait that has a target.
Only pongs (0.35) and about 0.3 others are not, which is about 15 µs with the pings.

`peak-slice` has 5.2 writes and 1.2 reads an edit, so its floor is about 75 µs against a target of 138. It was not profiled again.
The whole peak is `workday` 32 times over: about 120 cores as measured here, 36 at the floor, and a target of 45.

## Steps that stayed

| Step | Its own figure | What it costs |
|---|---|---|
| A loaded node sends half as many batches | −58 ± 4 and −48 ± 4 on `workday`, −54 ± 5 on `steady`. Signatures an edit 0.50 to 0.32, checks 0.45 to 0.29. | See the next section. |
| No tombstone for a pledge that came and went in one tail | −4 ± 3, which is within the noise. Flushes and compactions were not timed alone. | One more method of the store |
| A tail's memory is given back after a surge | Relays' memory 2,680 to 2,400 MiB, in two runs that also differ in seed and other commits | The next surge faults its pages in again. |
| rustls seals and opens records | 314 µs an edit against 316, one run each, in turn | Up to 2%: rustls's own functions and their allocations are 17 of the profile's 1,040. |

The [earlier record layer](costs/own-tls-records.patch) broke on a key update before the upgrade, and sent no alerts. Its 6% came from one pair of runs against rustls's *buffered* connection.
Against the unbuffered one, whose buffers the node lends, no gain shows.

## How often to send a batch

A batch costs the five relays eleven signatures and checks, four packets each way and rows for its pledge, whatever it carries. Each cell is the median of its phases, as p50 / p99 of the excess in ms.

| Load | Batches every | CPU | Seen, first edit | Saved |
|---|---|---|---|---|
| `workday`, wired | 5 ms | | 15.7 / 38 | 38.9 / 84 |
| | 10 ms | −58 | 16.3 / 35 | 39.2 / 83 |
| | 8 ms, and beats too | −62 | 18.7 / 40 | 46.1 / 92 |
| The same on slower machines | 5 ms | | 18.9 / 45 | 46.9 / 99 |
| | 10 ms | −48 | 17.9 / 41 | 43.8 / 93 |
| | 15 ms | −90 | 17.3 / 41 | 49.4 / 101 |
| `steady` | 5 ms | | 20.0 / 124 | 37.6 / 151 |
| | 10 ms | −54 | 20.5 / 115 | 38.4 / 141 |
| | 15 ms | −109 | 20.9 / 98 | 44.8 / 117 |
| `steady --scale 0.4` | 5 ms | | 14.8 / 38 | 29.1 / 52 |
| | 10 ms | −47 | 15.1 / 45 | 29.3 / 49 |
| | 15 ms | −87 | 15.5 / 42 | 34.3 / 55 |

At 10 ms a batch waits 2.5 ms longer on average, and shorter turns at both ends seem to win that back. At 15 ms syncs leave out beats as well, and saving takes 3 to 7 ms longer.
A node with time to spare has nothing to win back. So batches leave out every second beat only while turns take over 40% of the time.
The trials forced the spacing on main threads that were 31 to 76% busy, and did not run that rule. A p99 of ten seconds is noisy, so a few ms there would not have shown.

## Earlier steps, each by itself

The trial switched these off, one by one, in the code of that day.

| Step | What it saves |
|---|---|
| Tables of each relay's key | 15 ± 3 |
| Witnesses share a signature | 10 ± 3 |
| Asking ahead for sessions in their slab | 5 ± 3 |
| Shorthand | Nothing (−3 ± 3). It is for the devices' links. |
| Helpers take a turn's writes once it passes half a beat | It costs 19 ± 4. Without it the median edit was seen 2 ms later and saved 5 ms later, so it stays. |

One beat in place of four clocks cannot be switched, and has only its counts. Using a tail's memory again has no figure either.

## What did not pay

| Option | Effect | Why not |
|---|---|---|
| Pin the main thread to a processor | −21 ± 3 | Nodes that share a machine would choose the same one. |
| Use small blocks again last in, first out, in front of mimalloc | −11 ± 3 | An unsafe allocator of our own, for 1.6%. It is in the trial's patch. |
| Ask ahead for the session of each socket that is readable | −6 ± 3, −1 ± 4, −3 ± 2 | Half a percent |
| Fetch each connection during the call before it, look a reader up once, and pass over idle desks (ff1b9ac) | +6 ± 3. Without the first part, +3 ± 3, +6 ± 4 and +1 ± 2. | No gain, so it was reverted. |
| Only two peers sign a batch | Not built; about −15 now | Saving would stall when both fail. |
| One call for the log's write and sync | Not built | These disks have no forced write, so the thread would still sleep twice. |
| Devices send one cursor state a tick, in its phase | Not built; about −35 | A state from another relay arrives out of phase, and the cursor's age has no room. |

**Wrong guesses.** I expected the allocator's cold blocks to be worth 30, and they were worth 11. I expected compaction to make the tail of saving,
but phases with one had a p99 of 59 to 76 ms for first edits, like the others' 50 to 115.

## The waits

| Wired, excess in ms | Target at p99 | p50 / p99 | What the design alone allows at worst |
|---|---|---|---|
| Seen, first edit | 20 | 16 / 35 | 18: the lab's timers 3, a batch 10, the far relay's beat 5 |
| Seen, rest of a drag | 60 | 38 / 71 | 54: the same, and the gesture's 36 |
| Saved | 25 | 39 / 83 | 23 and two syncs for a first edit, and 36 more for the rest of a drag |
| A cursor's age | 120 | 63 / 118 | 108: the first row, and the tick's 90 |

The first two rows are 17 ms above the design's figure. An edit passes through a turn at two relays, and main threads that are 50 to 75% busy work for 3 to 4 ms of each beat.
The rest is not traced: it includes the tunnels, and the load machines, whose own lag was 4 ms at p99. Saving cannot meet its target while it counts a drag's merged edits.
