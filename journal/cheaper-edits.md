# Cheaper edits: changing what is done

**An edit of `workday` now takes about 3,300 bytes in place of 3,860, and 4 to 10% less processor time. The targets of 230 µs, 3,000 bytes and 60 KiB a device are all missed.**
Part of that gain is the trunks' gathering, which came at the same time. Writes and reads hardly moved, and they are [the floor](#what-stands-in-the-way).

## The problem

[The lane](the-lane.md) had removed three quarters of the allocations and gained 5%. So we priced what a node does, and looked for things to leave out.

This is `perf` on five nodes of 0.7.0, with `workday --scale 0.4` on a busy machine. At that size the costs of batches, syncs and turns weigh about twice what they do at the peak.

| Cause | % | Cause | % |
|---|---|---|---|
| TCP writes, of which a fifth wakes the lab's devices | 17 | Flushes and compaction | 6 |
| The core, without signatures and the table | 25 | The log's thread | 5 |
| QUIC, parity and UDP | 14 | Sleeping, waking, polling and interrupts | 6 |
| TLS, and the trunks' cipher | 6 | Reads of the table | 3 |
| Signatures | 7 | Handshakes and greetings | 3 |
| Banks of sockets | 5 | TCP reads | 2 |

A write costs about 15 µs with its TLS and bookkeeping, a read 10, a sync 170 to 300 and a check of a signature 40. The allocator's 6% is spread over hundreds of callers, of which the largest has 0.4.

## The whole

On a quiet machine, with `workday` at full scale, d584563d and 052ecf71 ran in turn three times. The second has steps 1 to 6 and the gathering.

| For an edit | Before | After |
|---|---|---|
| µs. The host took time from the first two pairs. | 412, 393, 333 | 342, 356, 321 |
| Writes; reads | 6.1; 2.5 | 6.0; 2.45 |
| Signatures; checks | 0.335; 0.41 | 0.25; 0.33 |
| Bytes to devices; on trunks | 2,230; 1,630 | 2,120; 1,215 |
| The nodes' memory, MiB | 2,650 | 2,780 |
| Saved | | 5 ms more at the median, and the same at p99 |

Bytes to devices include epochs, which other work took from 35 to 110. Steps 7 to 10 have had no quiet run.
**Short waits got longer.** In five calm seconds of 740 edits a second without gestures, p99 went from 6 to 9 ms for seen and from 18 to 24 for saved. We did not part step 3 from the gathering there.

## Each step

These are counts from single runs with seed 7, at scale 0.4 or 0.5 on a machine with a load of 100 to 250. The same code cost 535 to 790 µs there, so no step has a time of its own.
Steps landed in groups, and each figure is the count that only that step should move.

| Step | What it gains | What it costs |
|---|---|---|
| 1. A drag's held frames leave with the last that can join them, and wait for no timer. | The median wait of those edits, 25.5 to 22.7 ms | Nothing. Records stay at 0.70 an edit. |
| 2. From 800 records a second, a batch leaves in every third beat. | Signatures 0.58 to 0.45, checks 0.59 to 0.46, syncs 0.19 to 0.15 | Saving waits 2.5 ms more on average, which step 1 gives back only to drags. |
| 3. Two turns a beat in place of three, and only a sync or a helper's read ends a rest. | Turns 0.54 to 0.41, with step 2's fewer syncs | A new connection waits for a turn twice. |
| 4. On a crowded board, cursors ride with an edit only 90 ms after the last. | Their bytes, 756 to 682 | Some need a write of their own, so writes stay level. |
| 5. A proof's receipts leave out the root. | 65 bytes a proof, or 45 an edit | The gateway encodes it again. |
| 6. [Short names on trunks](#short-names-on-trunks) | 190 bytes | 2.1% of a node's time, and 10 MiB |
| 7. Those names are fetched from memory together. | That 2.1% to 1.3 | |
| 8. A board is crowded by its viewers at all relays. | Writes 5.96 to 5.80, and cursors' bytes 682 to 642 | The median cursor is 93 ms old in place of 81, and the limit of 200 holds. |
| 9. What nobody waits for shares an urgent sync. | Syncs 0.153 to 0.144, which is within the noise. We had expected 0.125. | |
| 10. Job threads give back free memory every 5 s. | 35 MiB a node when done once by hand, through a debugger | |

Step 2 first held back urgent syncs too, since their spacing followed the batches'. A unit test caught that.

## Short names on trunks

A copy of a keystroke takes 325 bytes, of which 78 name its board and author. Frames arrive in any order, so a name can be used only once the peer has acknowledged it.

| Option | Verdict |
|---|---|
| A second packed form of a batch, with receipts as acknowledgements | Not built. It would cover only batches, each peer would need its own packing, and every script that looks into a batch would need the names. |
| Leave out the hash that an entry follows, or cut it to 12 bytes | Not built, for 55 to 90 bytes. That hash shows a fork, and an entry behind a gap could not be placed without it. |
| **A layer in the driver that knows no messages** | Built. It names any string of 32 bytes that comes twice, and so covers cursors and witnesses too. |

The simulator does not run that layer. A property test loses, repeats and reorders its frames and restarts both ends.
`faults` on real processes had no violation with it, and an upgrade from 0.7.0 under load kept every promise.
A frame's size now shows whether its ids have come before. A node that restarts unnoticed loses a round trip's live frames, which are mended like any lost batch.
With four nodes killed for 0.1 s in turn, seen was 264 ms at p99 against 289 before, and saved 326 against 334, in one run each.

## Memory

One node at scale 0.4 had about 175 MiB in use, by the allocator's own profiler, and 390 resident in the heap. The rest is free room, most likely left by the lab's set-up, when a node has 600.
In use were the table's cache with 44, connections and sessions with 25, recent spans with 12, and QUIC's reassembly and the names with 10 each.

Each row is one node against another of the same run.

| Option | Resident MiB | Verdict |
|---|---|---|
| jemalloc ([patch](cheaper-edits/allocators.patch)), four nodes in two runs | 304, 320 against 436, 392; and 287, 252 against 330, 334 | The best lead, at 5% more and 3% less time. Not taken: huge pages in bulk and the lull's collection are built on mimalloc, and bulk was not measured. |
| glibc's allocator | 429, 392 | 5 to 20% more time |
| Tails from the system, and not from the allocator's arena | 418 against 430 | They would lose their huge pages in bulk. |
| The same, and never any huge pages | 375 | The same for all memory |
| The same, and free pages go back after 50 ms | 352 | Its page faults were not priced. |
| Huge pages always | 340 against 291, in two runs side by side | 504 µs against 500 |

## Wrong guesses

- **That cold blocks from the allocator were worth 5%.** jemalloc uses the last freed block first, and was no faster.
- **That short names would cost under 1 µs.** Three misses of the cache for each id made their writer the top function of a profile on many machines.
- **That many writes told a device nothing.** Its own echo, third receipts and routine witnesses already ride along, and a drag's cursor already shares its edit's frame.

## What stands in the way

Sending and receiving take 40% of a node's time on the quiet machine. The shares below are from counts of messages and the workload's rates.

| Writes for an edit | Why they stay |
|---|---|
| 3.3 with others' records | Three quarters are keystrokes, which come too far apart to share a write without a visible wait. |
| 1.4 with cursors alone | A tick already comes as late as a cursor's age allows. |
| 0.7 with proofs | Merging a drag's would add 50 ms to saving at p99, for 0.1. |
| 0.3 with pongs | Most follow an editor's 1.5 s of quiet, and find a dead path before its next edit. With a viewer's 15 s about half would go, or 4 µs. |

Those and the reads take about 115 µs, so 230 needs all the rest to halve. None of these was built, and each figure is an estimate:

| Next | Gain | Price |
|---|---|---|
| A turn only at each beat | 10 µs | 2.5 ms more until an edit is seen |
| A record layer of our own | 7 to 12 µs | It was built once, and deleted for its bugs. |
| Devices send one cursor a tick, in its phase, on boards at one relay | 4 µs | A clock between device and relay |
| The two farthest peers never sign | 4 µs | A field in the seal. Saving stalls when the nearest dies and the next is slow. |
| Open boards stay cached | 1 µs | Scripts keep boards open, and would no longer load them again. |
| Edits without a tag of their own and with a derived nonce, since they are signed | Up to 180 bytes | A new record, which every device must know |
| Short digests in echoes, proofs and third receipts, and no board's name in a run | 110 bytes | State for each session at both ends |
