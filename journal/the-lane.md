# The lane: what a node does for one edit, cursor or copy

**The core now makes 12 allocations for a record of a working day in place of 48, and takes about 14% less time. That is a few percent of a node's time, so the target of 190 µs an edit, against 349, is far off.**
The [plan](#what-remains) at the end was taken up in [cheaper edits](cheaper-edits.md), which has runs on a quiet machine.

## The problem

An edit's system calls and cryptography need 106 to 142 µs. In 0.7.0's profile our own code took about as much again, and no function of it had over 1.5%.
Times on a shared machine drift by a quarter, which hides every single step. So we first needed counts.

## The benchmark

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

## What each step gains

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

## Turns of 2 ms, slower ticks and prefetching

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

## Options for the buffers

| Option | Verdict |
|---|---|
| Borrowed requests all the way, with no `Request` or `Up` | Not built. The lobby, the brake, the waiting room and remote owners all keep requests, so each rule would need a second form. |
| Incoming records as slices of one large buffer | Not built. A request of 100 bytes that is held back would keep 32 KiB, and a device could arrange that. |
| **A pool of 512 bytes for each** | Chosen. A held request keeps only its own buffer, and the first few stay in the processor's cache. |
| **One buffer for small outgoing messages** | Chosen. Live runs had it already, and the others are held for a second at most. |
| A new cached verdict on access | Not needed. A group's state already lists its members' rights, and an epoch clears that list. |

## The owner's state

`Logs` has the loaded topics, with private fields. Its `append` returns an `Appended`, from which usage, the readers of each kind of topic and delivery work.
`Owner::append` keeps the two orders: fences settle before it, and an epoch that the records lead to is acted on before they are delivered.

**`Node` does not have the `Context` yet.** Loading a topic can ask the acceptor, so nearly all of the 450 methods of `Owner` and `Shared` reach it, and each would gain a parameter.
That gains no time, and would have broken three open branches and many planted patches. Do it when no other branch touches `relay`. `TopicState`'s fields are still open to every part.

## Wrong guesses

- **That allocations stood for most of the work.** Three quarters of them went, and only 7% of the instructions. A copy costs what it did.
- **That decoding and lookups were large.** What is left is flat, as the next table shows.
- **That a trial within one run needs no quiet machine.** Even the switch for prefetching seemed to save 7% of the bytes, which it cannot. Phases of 2 s are too uneven.

## What remains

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
