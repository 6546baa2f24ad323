# The peers' side of an edit

**A profile-guided build takes 16% off a node's time, and three changes to batches and trunks about 4% more. A thread for the trunks and batches in step with receipts were built, and lost.**
The copy's own path was not rebuilt. It is [7% of a node](#what-stands-in-the-way), which is less than we had thought.

## The problem

An edit cost 320 to 337 µs against a target of 230, and each is handled four times as a copy. This is `perf` on five nodes of 5c1d718d, with `workday --scale 0.7` on a busy machine. Main threads had 73% of all.

| What a node does for its peers | % of its time | Of that |
|---|---|---|
| The log's thread, and waking it | 7.5 | The write 2.6, the sync 2.2, sleeping and waking 2.4 |
| Copies, without their signatures | 7.0 | Appends 1.8, decoding 0.6, prefetching 0.8, loading topics 0.5, first records 0.5, pledges 0.5, hashing 0.5 |
| Sending on trunks | 7.7 | The kernel 4.1, QUIC 1.5, parity 0.7, short names 0.9 |
| Signatures, with those of witnesses and epochs | 4.2 | Checking 2.6 |
| Reading trunks | 3.8 | QUIC 1.8, the kernel 0.5 |
| Flushes | 2.2 | |
| Its own batches and their receipts | 1.5 | |

## What each change gains

[`trial.patch`](the-peers-lane/trial.patch) gives five changes a switch, and [`trial.py`](the-peers-lane/trial.py) changes them every 3 s for 96 s. That run had 10,200 edits a second without the large teams, and no violation.
Its build had no LTO, and a node still took 545 turns a second. On average an edit took 318 µs, 226 of them on main threads, and saving 24 ms. The errors are of four blocks.

| Change | µs in all | On the main thread | Saved, median ms | Counts for an edit | Verdict |
|---|---|---|---|---|---|
| The two farthest peers are excused from signing | +3 ± 11 | −6.7 ± 1.7 | +0.8 ± 0.3 | Signatures 0.27 to 0.21 | Kept |
| Trunks gather although the feed is polled | −8 ± 3.5 | −5 ± 3.6 | +1.6 ± 0.4 | Packets 1.08 to 0.98 | Kept |
| What saves an edit is not gathered | −3 ± 9 | −2 ± 6 | −2.1 ± 0.6 | | Kept |
| A thread sends and reads ahead ([patch](the-peers-lane/courier.patch)) | **+29 ± 5** | −17 ± 3.6 | +0.4 ± 1.0 | Wake-ups 0.67 to 0.98 | Lost |
| Batches ride with receipts ([patch](the-peers-lane/rides.patch)) | 0 ± 4 | −4 ± 3 | **+2.8 ± 0.2** | Syncs 0.092 to 0.080 | Lost |

**Excused peers.** An author needs the origin and two peers. The others answer as a [spared node](the-ladder.md) does, and keep no pledge. The seal names them in a last field, which 0.7 skips, and so signs. An upgrade from 0.7.0 under load kept every promise.
An origin excuses nobody while either near peer is busy or 30 ms late. If their receipts fail to come, it asks the others after 100 ms and their round trip. So when the two nearest fail together, the batches on their way are saved 0.3 to 0.6 s later than before. That is computed, and a test bounds it.
Only batches of 8 to 128 records excuse, since a peer that must sign after all reads the records again.

**Gathering was off half of the time.** A trunk does not gather for a second after bulk, and the feed's empty answer every 2 s counted as bulk. We found it by counting: 260 sends a second on a trunk that should allow 170 to 220.
Mending that made saving slower, so the nearest peer's batch and receipt now leave at once, and the frames after them make up for it.

**The thread** took a turn's frames under a lock, sent them while the main thread wrote to devices, and then read what had come. Each turn gave 64 µs to the main thread and cost 110 in all, for the wake-up and a second cold cache.
Handing over devices' writes buys the main thread's time at a quarter of that price. The thread might pay on a node with dozens of busy trunks, which one machine cannot show. The patch starts it from turns of 1 ms, and the trial from 0.25.

**Rides.** Two relays that are each other's nearest each sync twice in a round: for the other's batch, and for the receipt for their own. A batch that leaves with a receipt should make those one, and the pair should fall into step.
Jitter of a few ms kept them out of it. Syncs fell by 13%, but batches by 9%, and wider spacing gives that much without a mechanism.

## The guided build

`scripts/build-guided` trains each program on `workloads/training.toml`. Two runs had guided nodes at some relays and plain ones at the others, and then the other way round. Each had 8,730 edits a second without the large teams, and no violation.

| Cores | Washington | Frankfurt | Tokyo | São Paulo | Sydney |
|---|---|---|---|---|---|
| Plain, and its main thread | 0.89, 0.55 | 0.81, 0.55 | 0.78, 0.54 | 0.69, 0.52 | 0.77, 0.54 |
| Guided | 0.76, 0.46 | 0.66, 0.45 | 0.66, 0.46 | 0.57, 0.43 | 0.66, 0.45 |

That is 16%, where 0.7.0 had gained 6% on a quiet machine. This machine was busy, and neither build had its code in huge pages, so a compact layout counted for more. The plain build was of 5c1d718d, and the guided one of two commits later.
The training itself was an overload, since the machine was busy then too.

- A function's name depends on its program's features, so the lab's profile does not fit `tessellate`. Each runs the nodes for its own.
- Functions that never ran are left out of the profile. They would otherwise be compiled as cold, and most of the command line is among them.
- Fat LTO and one codegen unit have not been measured, and are off.

## Saving's median

Batches 15 ms apart cost saving 2.5 ms against 10 ms, and earlier knock-outs priced that step at about 3% of a node. We kept them, since a busy node's slack decides the slowest 1%. So the median stays worse than 0.7.0's.

## Wrong guesses

- **That signatures and packets are 40% of a main thread.** That was a node with a third of the peak's load and a fifth of a processor. At two thirds of the load they are 21%.
- **That `O_DSYNC` would spare the log a step.** It took 225 and 279 µs of the thread, against 232 and 243 for a write and a sync. This disk cannot write through its cache.
- **That a forward was hashed and parsed twice at some cost.** All hashing of copies is 0.5%.

## What stands in the way

None of these was built. Each gain is an estimate from the profile.

| Next | % of a node | Price |
|---|---|---|
| The origin does not sync a peer's receipt before it signs | 3 | A crash there, beside one liar, could lose a removed writer's saved edit. |
| A copy with no allocation, a compact table of the tail's ends and lookahead for forwards | 1.5 | |
| Tails from a pool of blocks, which has 6,700 page faults a second to save | 0.8 | Memory stays at its peak. |
| Tables of multiples of the relays' five keys, for checks in half the time | 0.5 | Curve arithmetic of our own |
| Sealed datagrams beside QUIC | [4](leaner-trunks.md) | A second transport |

Trunks carry about 1,170 bytes an edit. Before short names, batches are 880, cursors 180, the feed 68 and witnesses 63. Leaving out the hash that an entry follows would save 80, and halving parity 45, so the trunks alone cannot bring 3,350 to 3,000.
jemalloc was not tried again. Huge pages now rest on mimalloc at every load, and gain more time than it did.
