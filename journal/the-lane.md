# The lane: what a node does for one edit, cursor or copy

**An edit takes 11% less processor time, and main threads spend 39% of their time in turns in place of 57%. About half of that is bought with 5 ms more until an edit is seen, and 11 until it is saved.**
It comes from the sockets, the turns and huge pages. The lane as planned was not built, and the required 230 µs an edit is missed.

[A later round](what-does-not-follow-edits.md) traced the memory, and moved `BUSY_UNTIL`.

## The problem

Main threads were 75 to 85% busy at the peak, and an edit cost 320 to 337 µs against the 230 that are required. [The first round](#the-first-round) and [cheaper edits](cheaper-edits.md) had each gained about 5%.
The plan was one entry for each busy board, with a stamped verdict on access. So we first took a profile by call tree, of `workday --scale 0.7` at 780c5142 on a busy machine.

| With all that it calls | % of a node, before | After |
|---|---|---|
| TCP writes. A quarter of that wakes the lab's devices. | 21.1 | 23.5 |
| TCP reads and polling | 3.8 | 4.2 |
| TLS, WebSocket frames and the banks of sockets | 8.7 | 4.4 |
| The gateway, from a frame to the owner's queue | 1.8 | 1.7 |
| The owner's checks of an edit | 0.7 | 0.6 |
| Of those, access | 0.1 | |
| Its batch, its log and its encoding for viewers | 1.4 | 1.3 |
| Cursors, from devices and from peers, with their ticks | 2.1 | 1.5 |
| Looking ahead for boards' entries, for devices' requests | 0.6 | 0.7 |
| Fan-out and the sessions' queues | 2.1 | 1.7 |
| Working out the next deadline | 0.8 | 0.2 |
| **All of the main thread** | **73.5** | **57.8** |

*After* has no large teams, and its nodes took turns only at beats. Its whole is smaller, so a cost that stayed has a larger share.

**All that such an entry could touch is 9% of a node, and the verdict 0.1%.** We did not build it, and that rests on this profile and on no trial. The time went to what the table shows to be larger.

## The whole

On a quiet machine with 32 cores, eb60e96a ran in turn with 2a2d034d, less the gathering of full memory. The load was `workday --time-scale 0.5` with two idle groups for a team in place of nine, and fresh seeds. No run was void or had a violation.
Standbys are dialled in those 30 s, so both cost more and wait longer than in the whole day.

| | Before | After |
|---|---|---|
| µs an edit | 370, 358, 356 | 336, 309, 317 |
| The median main thread's time in turns, % | 58, 57, 57 | 41, 39, 39 |
| Seen, ms at the median | 7.5, 7.1, 6.5 | 12, 10, 12 |
| Seen at p99 | 126, 126, 103 | 132, 135, 137 |
| Saved at the median | 26, 26, 26 | 37, 36, 37 |
| Saved at p99 | 182, 141, 148 | 151, 164, 146 |
| The nodes' memory, MiB | 2,606, 2,633, 2,637 | 2,481, 2,540, 2,511 |

**The waits show that these nodes took turns only at beats,** although two turns would have filled only about half of their time. A quarter of a second over 55% begins that, and it lasts down to 30%. With `BUSY_UNTIL` near 0.45 such a day should have the shorter waits, and about half of the gain.

## What each step gains

[`switches.py`](the-lane/switches.py) has each node draw its switches anew every second. Nodes and seconds have their own terms in the fit, so it shows half a percent on a machine with a load of 300.
[`pages-and-turns.patch`](the-lane/pages-and-turns.patch) applies to a9f9cc3d and ran at scale 0.7, and [`pace.patch`](the-lane/pace.patch) to 9e1e8dda at 0.9. Both played `workday` without its large teams, once, with no violation.
*Together* is the main thread with the sockets' and the log's. Standard errors are 0.4 to 1.0.

| Step | Main thread, % | Together, % | Verdict |
|---|---|---|---|
| 1. [TLS records framed by the node](#tls-records), and connections found by number | | About −4.7 of a node, by the profiles | Kept |
| 2. A board's cursors side by side, with their patches inline | | −0.5, likewise | Kept |
| 3. Heavy groups counted 512 at a time, proofs shortened without decoding, and one deadline a turn | | −0.3, −0.1 and −0.6, likewise | Kept |
| 4. At most one turn between two beats | −5.0 | −0.9 | Kept |
| 5. Turns only at beats | −28.3 | −9.4 | Kept from 55% of the time in turns, down to 30% |
| 6. A further helper, or one for reads, from 96 calls and not 32 | +1.1 | −0.3 | Kept, since step 5 makes 32 usual. It shows nothing. |
| 7. The program's code in huge pages | −5.8, and +0.3 | −3.6, and −1.1 | Kept. See [below](#huge-pages) for the two figures. |
| All data in huge pages | −7.2 | −5.4 | Left to the operator: a node had 790 MB in place of about 500. |
| Only the data that is three quarters resident anyway | −1.9 | −0.9 | [Removed](the-lane/full-memory.patch) |
| A helper for any four writes | −14.5 | +4.1 | Step 5 hands the writes over for less. |
| A helper for any four reads | −2.9 | +5.6 | No |

### Turns

**A turn costs about 170 µs before it has done anything, and waking a helper about 50.** After a sleep the code is cold: the few comparisons that find the next deadline took 11 µs a turn. A turn also sends most peers a packet.
A sync's end used to start a turn of its own, so a beat had three. Waits are from two phases of 5 s with all nodes alike, in ms, as the median and p99. A stall of the machine spoiled a third, and one p99.

| Turns in a beat | Seen | Saved | Time in turns, % |
|---|---|---|---|
| Up to three | 4.8, 42 | 23, 65 | 46 |
| Two | 5.8, 45 | 25, 66 | 40 |
| One | 9.0, 48 | 35, 80 | 33 |

So one turn is a real trade, and only a node that is short of time makes it. The ladder is not told of the wait that the node has chosen. `tuning.turn_us = 5000` makes that trade for good.

### TLS records

rustls keeps two expanded keys behind pointers, and allocates for each record. Now it only shakes hands and derives keys, through its interface for kernel TLS. A connection keeps the raw keys, and **expands one for each read or write**. That is less work than fetching it, and saves 2 KiB.
An [earlier record layer](what-an-edit-costs.md#steps-that-stayed) kept expanded keys, gained nothing, and broke on a key update before the upgrade. This one takes over right after the handshake's last record, so all data has one path.
Its tests run against rustls's client with both ciphers, and forge records with padding, key updates in pieces and each broken rule. Its fuzz targets [came later](what-does-not-follow-edits.md#fuzzing-the-port-for-devices).

### Huge pages

A miss of the cache costs 387 ns on small pages and 205 on huge ones in our virtual machines, by [`misses.c`](the-lane/misses.c). Code is linked at 2 MiB and the kernel asked to join its file's pages, so they stay shared and `perf` keeps its names.
The first figure swapped an anonymous copy in and out. The second is the form that was kept, which can only be turned on. All five nodes share the file, so the first node's change may have helped the rest and hidden the gain.

## Wrong guesses

- **That hot data lies in the full parts of the heap.** A third of it is full, and gave a sixth of the gain. The allocator keeps splitting those pages, and joining them each second took 2.3% of a node in a thread that the trial did not count.
- **That the sync's turn was worth 6%.** The first trial said so, but there it was half of the time the only turn between beats.
- **That helpers should read.** A read is short, and its result costs the main thread another turn.

## What stands in the way

- **The kernel's sockets are 28% of a node,** for 5.9 writes and 2.4 reads an edit. A write takes about 15 µs, and three fifths of it is the receiver's side of the loopback. [None can go](cheaper-edits.md#what-stands-in-the-way) without a longer wait. `io_uring` gained nothing in the prototype, and was not tried again.
- **Turns.** The next 9% costs 13 ms of saving.
- **Memory.** The next 5% costs half as much again, while the heap has so much free room. With a tight heap, huge pages would be nearly free.
- **The rest of the devices' side is 8%,** in parts of under 0.5: a session's boxed parts, a pong's encoding, the pool, and a look at TCP's losses with every eighth write.
- Bytes to devices stay at 2,100 an edit, and a device's memory is nearly what it was.

## The first round

**The core now makes 12 allocations for a record of a working day in place of 48, and takes about 14% less time. That is a few percent of a node's time, so the target of 190 µs an edit, against 349, is far off.**
The [plan](#what-remains) at the end was taken up in [cheaper edits](cheaper-edits.md), which has runs on a quiet machine.

### The problem

An edit's system calls and cryptography need 106 to 142 µs. In 0.7.0's profile our own code took about as much again, and no function of it had over 1.5%.
Times on a shared machine drift by a quarter, which hides every single step. So we first needed counts.

### The benchmark

`cargo bench -p tessellate-relay` runs five cores on the real storage engine, with a disk in memory and no sockets. Each has a node's share of the peak: 1,750 records, 3,500 cursors and 1,000 pings a second.
There are 1,500 boards of 3 to 34 viewers, a few far busier than the rest, and a fifth of them span relays. A turn comes each millisecond. It fails unless every record is proved saved and copied four times.
It has no epochs, subscriptions, witnesses or reads of the table. `scripts/count-instructions` runs it under Callgrind, since our machine has no performance counters.

It also prints a digest of every byte that the cores send, with its time. A step that should change nothing is checked in half a minute.

| For each | Allocations, 0.7.0 | Now | Instructions without cryptography, 0.7.0 | Now | µs, 0.7.0 | Now |
|---|---|---|---|---|---|---|
| Idle turn | 0.24 | 0.13 | 7,700 | 7,700 | 2.0 to 2.3 | 2.1 to 2.3 |
| Record at its origin | 27.9 | 8.7 | 51,800 | 47,200 | 33.8, 32.7, 38.8, 33.2 | 27.3, 27.8, 28.0, 24.9 |
| Copy at a peer | 4.0 | 2.4 | 12,700 | 13,000 | 10.7, 10.3, 11.6, 10.0 | 10.3, 10.3, 10.2, 9.8 |
| Cursor | 5.4 | 0.35 | 12,400 | 11,200 | 8.1, 8.2, 9.5, 7.5 | 5.0, 5.4, 5.6, 5.1 |
| Record of a day, at all five relays and with its cursors and pings | 48.2 | 12.2 | 99,900 | 93,200 | 92, 90, 99, 87 | 78, 82, 76, 80 |

Each row includes its turns. The times are the thread's, from four pairs of runs without LTO. The two of a pair ran side by side on a very busy machine. *Now* includes the slower ticks.

### What each step gains

| Step | Allocations: record at its origin | Copy | Cursor | Day |
|---|---|---|---|---|
| 0.7.0 | 27.9 | 4.0 | 5.4 | 48.2 |
| 1. Slower ticks from 12 viewers | 27.9 | 4.0 | 5.3 | 48.1 |
| 2. `Logs` | 27.9 | 4.0 | 5.3 | 48.1 |
| 3. A Merkle tree in one vector, a lone digest on the stack, and no second hash for the author's echo | 30.9 | 3.5 | 5.3 | 49.3 |
| 4. Edits and cursors are read into pooled buffers, and small messages are written back to back | 27.0 | 3.5 | 1.5 | 35.8 |
| 5. Entries are packed once. Proofs, frames and rows' keys reuse their memory. | 9.2 | 2.4 | 0.35 | 13.0 |
| 6. Prefetching for a turn's first records and for cursors | 8.7 | 2.4 | 0.35 | 12.2 |

Step 3 rose because it already had the packer, whose buffers only step 5 keeps. The largest find was step 5's. A framed message is measured before it is written, and `encode` measures once more.
A batch's entries were packed anew in each of those passes, so a forward was packed four times.

Steps 2 to 6 send the same bytes at the same times. The benchmark's digests were equal after each, and seeds 0 to 39 of the simulator had the same traces before step 2 and after step 6.
One change is outside the core. The kernel reports room with nearly every read, and that was an order of its own. It counted towards waking a helper thread, which so came at 16 reads and not at 32.

### Turns of 2 ms, slower ticks and prefetching

A tick now waits up to 170 ms in place of 90, on a board with 12 viewers or more at the relay. A script holds a cursor's age there to 200 ms above its links. Cursors keep their signatures.
In the benchmark a cursor then costs 1.49 writes in place of 1.64, and a record of a day 9.72 in place of 10.03. Ticks of 360 ms from 32 viewers had been tried earlier, and break that limit.

[`trial.patch`](the-lane/trial.patch) puts three switches into 372e1af9, and [`trial.py`](the-lane/trial.py) changes them every 2 s for 80 s. The machine's load was over 100 on 32 cores.

| Switch | CPU at 1,930 edits a second, % | At 3,700, void | Turns an edit, off and on |
|---|---|---|---|
| Turns of 2 ms | −1.3 ± 2.1 | +0.1 ± 3.7 | 1.68, 1.34; 0.47, 0.39 |
| Slower ticks | −1.1 ± 2.9 | −0.9 ± 3.2 | |
| All prefetching, the old with the new | −3.9 ± 2.1 | −1.8 ± 3.2 | |

**None of these is clear of the noise,** and neither are the waits. The run at 3,700 was starved, with three times the share of cursors and a median wait of 0.4 s. The other has a sixth of the peak's edits on each node. Neither had a violation.
Earlier trials at 5,000 edits a second gave turns of 2 ms 5 to 8%, for 2 to 4 ms more at p99, and we went by those. [A still earlier one](a-turn-each-millisecond.md) had shown about 3%.

**We had overlooked that the scheduler grants work by the turn,** so fewer turns serve a queue more slowly. In an eighth of the peak at 271c0805, nodes called themselves slow 253 times, and in 120 of those only requests had waited.
That run had several other new rules, and does not show what the longer turns added. A turn that leaves work waiting is now followed after 1 ms, as in 0.7.0. We have not measured that.

### Options for the buffers

| Option | Verdict |
|---|---|
| Borrowed requests all the way, with no `Request` or `Up` | Not built. The lobby, the brake, the waiting room and remote owners all keep requests, so each rule would need a second form. |
| Incoming records as slices of one large buffer | Not built. A request of 100 bytes that is held back would keep 32 KiB, and a device could arrange that. |
| **A pool of 512 bytes for each** | Chosen. A held request keeps only its own buffer, and the first few stay in the processor's cache. |
| **One buffer for small outgoing messages** | Chosen. Live runs had it already, and the others are held for a second at most. |
| A new cached verdict on access | Not needed. A group's state already lists its members' rights, and an epoch clears that list. |

### The owner's state

`Logs` has the loaded topics, with private fields. Its `append` returns an `Appended`, from which usage, the readers of each kind of topic and delivery work.
`Owner::append` keeps the two orders: fences settle before it, and an epoch that the records lead to is acted on before they are delivered.

**`Node` does not have the `Context` yet.** Loading a topic can ask the acceptor, so nearly all of the 450 methods of `Owner` and `Shared` reach it, and each would gain a parameter.
That gains no time, and would have broken three open branches and many planted patches. Do it when no other branch touches `relay`. `TopicState`'s fields are still open to every part.

### Wrong guesses

- **That allocations stood for most of the work.** Three quarters of them went, and only 7% of the instructions. A copy costs what it did.
- **That decoding and lookups were large.** What is left is flat, as the next table shows.
- **That a trial within one run needs no quiet machine.** Even the switch for prefetching seemed to save 7% of the bytes, which it cannot. Phases of 2 s are too uneven.

### What remains

Instructions for a record of a day, with what each calls. Hashing is left out, since Valgrind lacks the processor's instructions for it.

| Where | Thousands, of 93 |
|---|---|
| Moving memory, among all of these. A request is moved about eight times. | 11 |
| Reading devices' frames, up to the owner's queue | 10 |
| Encoding, among all of these | 9 |
| `Logs::append` at five relays, most of it the store's tail | 8 |
| Fan-out and sessions' writes | 9 |
| Pledges' first rows | 4 |
| What the turns would take if idle, a third of it for deadlines | 4 |

A node's time in the starved trial, by `perf`: the kernel 40%, Ed25519 8%, TLS and the banks 7%, the allocator 4.5% and copying 3%. No function of the core has over 0.5%. In order:

1. **Measure on a quiet machine:** `workday` in turn with 0.7.0, and `trial.py` at full scale. Take the new prefetching out if it shows nothing.
2. **Fewer writes.** They are two thirds of the floor, and a write costs as much as the core spends on two cursors. Proofs are 0.7 an edit, and cursors about 2.
3. **Lean trunks.** Bare datagrams gained 7% in a knock-out. A forward also takes five allocations at its receiver, and its record is hashed again with its seal.
4. **Fewer batches or signers.** By their unit costs, signatures are a third of a copy. Batches every 20 ms gained 7% and cost 10 ms of saving. Two signing peers gained 2%.
5. **The devices' TLS.** rustls allocates for each record, in and out, and a write follows pointers through cold memory. Its kernel interface hands over the keys, so that records could be sealed in place. We guess at 2 to 3%, for a record layer of our own to review.
6. **Reads of the table** were 3.6% at full size. A board leaves the cache after 25 s without an edit, even if it is open. Keeping it costs about a KiB.
7. **The last allocations** are for each batch, about 25 at each relay, and one for each frame to a peer. Keep `OpenBatch` and `Copy` from one batch to the next, and give pledges a log in place of rows. We guess at 1%.

Those would reach about 250 µs, by the knock-outs and our guesses. We know of no way to 190 that keeps six writes an edit.
