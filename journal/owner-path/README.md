# What a relay spends on a record

## The problem

In `saturate` the relays began at 150,000 edits a second and 40 µs each, and sank to 63,000 and 78 µs. The readers lagged by
seconds, and twice the nodes gave the same rate. We suspected flushes, compaction, cache growth and the load generator.
It was none of them: the store's threads were 7% of the profile.

Unless a row says otherwise, figures are single runs of `saturate --scale 0.3` for 8 s, on a 32-vCPU VM that was also
compiling. Identical runs differed by a quarter, so the shares in a profile (`perf record -e cpu-clock -g`) decided more
than the rates did. [Performance](../../docs/performance.md) has clean figures.

## Five ways in which being behind made more work

Each hid the next. An edit is saved by the two quickest relays, so nothing slows the writers down for the slowest.

| Cause | How it showed | Change |
|---|---|---|
| Every append retried all of the topic's parked entries | Over 30 s, 121,000 edits a second fell to 14,000. A third of the time was moving those entries about. | They are sorted by the position that they wait for. |
| An entry parked for 40 ms started a pull, although its batch was only queued. The batch then arrived as a repeat, and had to be checked against the disk. | `read` under `absorb`: 15% | The wait triples while pulls prove needless. Witnesses' pulls wait too. |
| The origin resent a batch that had no receipt after half a second | The same share did not fall with the change above. It rose, to a quarter. | No resend while the peer is answering older batches. |
| quinn's pacer saves up 2 ms, and a node sends once a turn. With 20 ms turns a trunk carried a tenth of its rate. | Only by reading the pacer, after asking why a relay that reads its trunks first could lag at all | A turn may send what it missed, up to 50 ms. With the row above: 88,000 became 207,000. |
| One long turn queued over 2 MiB for a reader before the socket was offered any. It lost all its subscriptions, and backfill is served last. | 39,000 deliveries a second where 414,000 were due | A reader may lag by as much again as it has just read. |

The pacer matters most away from this benchmark: on a long link at its first window, it allowed about 36 KB a turn.

## Then the cost itself

| Change | Effect |
|---|---|
| A topic's records share one entry, and a batch holds 1,024 | Signing fell from 2.1% to 0.9%. No gain at the peak, where entries have one record. |
| Reading a batch's topics in short loops first, so that cache misses overlap | Three nodes with it and two without, in one run of `steady`: handling peers' messages took 2.2% each against 2.7%. |
| The same in a flush, 32 topics ahead | Its copying fell from 3.3% to 1.6%. An [earlier try](../storage-layout/README.md) had shown nothing. |
| Two SHA-256 streams interleaved | A digest 345 to 200 ns, a Merkle node 123 to 69 ns. It costs the workspace's one `unsafe` call, for the processor check. |
| The heap is searched only if a quarter of it may be dead | 4.5% to nothing |
| A batch is decoded from one buffer, and the log's writer shares the tail's bytes | Not measured apart. Three copies and an allocation fewer for each record. |
| Packets of up to 8,952 bytes | Not measured apart. See below. |

**Jumbo packets broke the window.** "Heavy loss" was over 12 KB in a round, which two jumbo packets exceed. At 1% loss in bursts
the trunk bench's p99 went from 5 ms to between 160 and 3,200. It now takes eight packets, and p99 is 2 to 7 ms. Parity still costs more
at low rates (1.56 times the bytes against 1.31), so under a cap of 1.5 times the load p99 is 101 ms against 8.

## Not built

- **Writing a record once**, with the log as the heap. It would save the flush's copying and page allocation, about 8%, and
  half the disk traffic. A board's history would then be one read for each record, on the main thread.
- **A batch as one opaque buffer.** A peer must hash each record to sign for it, and must look up each topic to check the chain and find
  listeners. The copies that remain between socket and tail are 5%.
- **`O_DIRECT` for the log.** A 32 KB write and sync took 119 to 133 µs of CPU against 132 to 174. Most is waking and leaving the VM.
- **Slowing writers for the slowest relay.** That would let one operator throttle all.
- **A shorter record.** Digests, chains and proofs are stored, so the old form would have to stay beside it.

## Where it ended

An otherwise idle 32-vCPU VM, `saturate --scale 0.3 --time-scale 0.14`: the median and range of three runs.

| | CPUs | Edits a second | CPU an edit |
|---|---|---|---|
| 909fb12 | 6 | 73,000 (50,000–105,000) | 61 µs (42–83) |
| 59b3ae9 | 6 | 223,000 (214,000–245,000) | 23 µs (22–26) |
| NATS JetStream 2.15.1, in the same runs | 6 | 99,000 (91,000–101,000) | 58 µs (57–63) |
| 59b3ae9 | 3 | 139,000 (128,000–157,000) | 21 µs (19–23) |
| 59b3ae9, two nodes a relay | 6 | 216,000 (202,000–237,000) | 27 µs (24–29) |
| The same, one run | 12, of which it used 8 | 289,000 | 28 µs |
| 59b3ae9 at full size and length, one run | 6 | 121,000 (NATS 92,000) | 46 µs (NATS 63) |

Of the 23 µs: SHA-256 about 10%, copying 15%, finding topics 12%, the store's threads 15%, system calls 14%. The node that serves a
reader fills its main thread first, a quarter of it with deliveries. With 12 CPUs the limit is probably the ten writers, at
about a core each.

**The decline at full size is not cured.** Over 30 s with 10,000 groups, on a busy host, 135,000 edits a second still sank to 38,000. In the
slow state `Store::read` is 36% of the profile, mostly under `absorb`, and serving pulls and backfill is much of the rest. So
batches still arrive as repeats. Our reading: once a trunk's lane overflows, the gaps are real, repair overtakes the queue, and each
queued entry then costs a read of the table. We tuned on 3,000 groups and 8 s, which seldom gets that far.

Next to try: an origin stops sending live batches to a peer that is over a second behind, until that peer has repaired; and a peer
leaves a repeat out of its receipt when checking it would need the table.

What came of that is in [saturation](../saturation/README.md).
