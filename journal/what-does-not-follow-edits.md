# What a node spends whatever its edits

**A node's memory had grown because idle threads kept the allocator's pages, and is now a fifth less. Saving was slow in part because a node that had once been busy stayed so.**
**The slowest 1% of a calm day is nevertheless [twice what it was](#on-a-quiet-machine),** because some devices stay at a far relay.
We found no large part of the processor's time left to cut, so 230 µs an edit, 3,000 bytes and a quarter less memory than 0.7.0's are all missed.

## The problem

On a quiet machine `workday` took 3,125 MiB where 0.7.0 took 2,640, and saving 73 to 80 ms at p99 against 58 to 61. [At full size](the-whole-peak-on-0.8.md) a fifth of the edits took three fifths of the cores.

All runs but those on the quiet machine are of `workday` without its large teams, with about 12,000 connections a node, in a build without LTO. They had priority on a machine that was also compiling. Each was played once.

## Memory

[A node with a sampling allocator](what-does-not-follow-edits/sampling-node.rs) gave the holders, and a walk over mimalloc's pages what was resident. **Of about 620 MiB, 280 were in use.**
The rest is free room in pages that the set-up filled, when a node has 1,100 MiB. A storm leaves the same behind.

| Cause | MiB before | After | Change |
|---|---|---|---|
| Nearly empty pages for blocks of 12 to 48 KiB. A thread keeps one for each size, and a node had up to 101 threads, where 0.7.0 had no threads that fetch. | About 100 | About 40 | Those threads end when they are spare, and threads for jobs collect when they are idle too. |
| The spans that flushes wrote during the set-up | 25 | 1.4 | They are forgotten after two to four flushes. |
| Pages of topics, of which an eighth were left | 55 | 32 | When half have gone, the rest get new boxes. |
| Queues that a burst had grown | 12 | 2 | The sweep shrinks them. |

In one run the old node had 561 MiB, and a new one at another relay 486. The table's figures are of one relay's node in two runs.
That trial had its own rule for ending the threads that fetch. The rule that stayed came from the work on a large store, and ends each after 2 s if it can be spared.

What is left is 200 MiB in use, the tail and the program, and about 170 of free room. The largest holders are sessions and connections with 35 to 55, the sets of subscribed topics with 20 to 32, the table's cache with 30, QUIC's spare streams with 16 and the parity code's tables with 8.

### Huge pages

**`MIMALLOC_ALLOW_THP=1` did nothing where the kernel gives huge pages only on request,** since our build of the allocator never asks. A node with it had 2 MiB of them. The node now asks itself.
With [`switches.patch`](what-does-not-follow-edits/switches.patch), three nodes of five moved their data to huge pages between two phases of 16 s.

| | Processor time, after over before | Resident MiB, before and after |
|---|---|---|
| Two nodes without | 0.94, 0.96 | 473 and 495, 461 and 491 |
| Two with | 0.89, 0.93 | 496 and 993, 496 and 932 |
| One with, that still gives back small ranges | 0.94 | 502 and 951 |

That is about 3%, where [an earlier trial](the-lane.md#huge-pages) found 5%, for twice the memory. Free room is spread so evenly that every huge page has something in use. So it stays the operator's choice.

## Saving

A busy node takes turns only at beats, which costs saving about 12 ms. It became busy at 55% of its time in turns, and stayed so down to 30%, since fewer turns were thought to take a third less.
They take a fifth less. A node of this day is at 42% with both turns, so one hard quarter of a second made it busy for good. It now leaves at 45%.

| Phase of one run | Turns an edit | Saved, ms: median, p99 | Seen |
|---|---|---|---|
| Down to 30%, with some nodes busy since the set-up | 0.130 | 30, 75 | 7.5, 47 |
| The same, after the switch to huge pages, when they seem to have left | 0.160 | 25, 67 | 6.1, 45 |
| Down to 45% | 0.159 | 25, 65 | 6.4, 48 |
| Never leaving | 0.146 | 27, 102 | 7.7, 49 |
| Down to 45% again | 0.155 | 26, 151 | 6.7, 133 |

The machine stalled in the last two phases, which spoils their p99. This run cannot price the turns. [The earlier trial](the-lane.md#what-each-step-gains) put them at 9% of a node that would otherwise be busy. Nodes at the whole peak are at 65%, and stay busy.

## The processor

One node, by `perf` with call trees, in two phases of one run. It got about 100 connections a second in both.

| With all that it calls | At a fifth of the edits, % of 0.5 cores | At the whole, % of 0.78 |
|---|---|---|
| Writes to devices, with their TLS | 13 | 30 |
| Reads from devices, up to the owner | 6 | 7 |
| Handshakes | 13 | 6 |
| Greetings | 5 | 3 |
| The log's thread, and waking it | 12 | 7 |
| Signatures of batches, receipts and witnesses | 10 | 3 |
| Trunks, with short names | 12 | 10 |
| Sleeping and polling on the main thread | 3 | 2 |
| All else: the core, flushes and epochs | 26 | 32 |

**A further edit costs 137 µs, and the five nodes 2.2 cores before the first.** That part is batches, syncs and packets, which leave as often as time allows, and connections.

**A connection costs about 0.75 ms before it subscribes,** 0.55 for the handshakes and 0.2 for the greeting. With a relay down, both together were 22% of the other nodes.

- TLS is not resumed. That would save only the signature, which is a fortieth of the handshakes' time, since the key exchange stays.
- rustls and its cryptography are under a third of that time. The rest is waking up, system calls and cold code.
- The greeting checks three signatures: the token, the credential and the proof. Remembering the first two would save at most 1.1% of a node, and only for a device that returns to the same node.
- Threads for jobs shared their queue through a lock, so each job woke two of them. It now wakes one. That is at most 0.5% of a node, and was not measured.

So the way to spend less on connections is to make fewer.

## On a quiet machine

`workday --time-scale 0.5` ran whole on 32 quiet cores, in turn with 0.7.0, with fresh seeds and plain release builds. No run was void or had a violation. The host took time from the first run of 0.7.0.

| | 0.7.0 | 30293ce5 | 2a9ade2a, earlier |
|---|---|---|---|
| Seen at p99, ms | 50, 68, 45 | 103, 100, 131 | 49, 54, 50 |
| Seen, the median | 8.8, 6.2, 5.7 | 7.5, 8.1, 7.6 | 8.6, 7.9, 9.7 |
| Saved at p99 | 66, 58, 58 | 118, 110, 115 | 73, 80, 74 |
| Saved, the median | 22, 17, 17 | 26, 27, 26 | 29, 26, 30 |
| A change, the median | 1,114, 1,098, 1,065 | 639, 643, 651 | 647, 635, 659 |
| µs an edit | 416, 360, 360 | 291, 291, 290 | 283, 278, 286 |
| Memory, MiB | 2,748, 2,708, 2,614 | 2,423, 2,472, 2,663 | 3,344, 2,968, 3,125 |
| Bytes an edit | 3,974, 4,018, 3,929 | 3,426, 3,486, 3,320 | 3,473, 3,358, 3,395 |

Memory is a fifth less than it was, and 9% less than 0.7.0's, although their ranges overlap.

**The calm tail has doubled since 2a9ade2a, and the cause is devices at a far relay.** Four more runs crossed the devices and nodes of 30293ce5 with those of c194a0c8, which has the first of the new rules for dials and none of the changes to nodes that this entry describes.

| Devices | Nodes | Seen at p99 | Of the slowest 1%, a detour | Moves home in the 30 s | Saved: median, p99 | MiB | µs an edit |
|---|---|---|---|---|---|---|---|
| c194a0c8 | c194a0c8 | 145 | 79% | 966 | 37, 160 | 2,577 | 294 |
| c194a0c8 | 30293ce5 | 115 | 74% | 1,686 | 28, 118 | 2,570 | 307 |
| 30293ce5 | 30293ce5 | 144 | 74% | 1,391 | 27, 140 | 2,458 | 306 |
| 30293ce5 | c194a0c8 | 52 | 23% | 861 | 33, 81 | 2,971 | 293 |

At the end 95 to 256 devices were still at the far relay where they had started. We infer that they chose it during the loaded set-up, and now come home more slowly. The commit was not found, and the fourth run shows that it does not always happen.
The newer nodes save 5 to 10 ms sooner at the median, and take about 4% more processor time.

## Wrong guesses

- **That the growth was for each connection or board.** Sessions, connections and their subscriptions hold only about 80 MiB. We did not sample 0.7.0.
- **That the set-up's huge pages stay.** They account for 15 to 40 MiB, by nodes that never had any.
- **That sweeps over all sessions and topics make long turns.** They are under 0.1% of a node.

## What stands in the way

- **The slowest 1%.** Devices must come home sooner. Without their detours, saving still takes 9 ms more than 0.7.0's at the median.
- **The processor.** At the whole load the kernel's sockets take a third of a node. In the rest no step that could be left out has over 1.5%: loading topics and rights again has 2.3 together, the allocator 4.3 among hundreds of callers, and the tail's page faults 0.8. With huge pages and the guided build an edit should cost about 235 µs, but that was not run.
- **Memory.** A quarter less than 0.7.0 needs about 100 MiB less a node. The free room cannot be given back without moving what lies in it, or a lower peak during the set-up.
- **Bytes.** Nothing was tried. Without the large teams an edit takes 2,640. Of the 1,490 to devices, records are 590, cursors 310 and proofs with receipts 310.

## Fuzzing the port for devices

The targets `handshakes` and `tls-records` are new. The second shakes hands, and then sends scripted records, sealed by code that shares nothing with the node's.
The node must take only data that was sent, give the same outcome for any size of reads, and answer with what rustls can read.
Neither found anything. They ran on 400,000 and 80,000 blind mutations, and for 150 s each under libFuzzer, with 420,000 and 37,000 inputs. Only the node's own files were instrumented there, and not rustls.
