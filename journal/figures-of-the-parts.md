# The figures of single parts

These were measured on the way to 0.4.0, each when its part last changed, and not on the release itself. Each section has the command that repeats it.

## Epochs

`cargo bench -p tessellate-group`, on one core of a busy 32-vCPU AMD EPYC VM. Times varied by up to half between runs.
One device added all the others, so the tree is blank, which is the worst case. A burst is 100 adds, 100 removals and
100 key updates in one epoch.

| Members | Epoch | Body, KB | Welcome, KB | Propose, ms | Relay, ms | Member, ms | Join, ms |
|---|---|---|---|---|---|---|---|
| 3 | One add | 1.1 | 2.4 | 0.4 | 0.2 | 0.1 | 0.3 |
| 3 | One removal | 1.1 | | 0.3 | 0.1 | 0.2 | |
| 300 | One add | 1.1 | 110 | 2.7 | 0.7 | 0.5 | 8 |
| 300 | One removal | 26 | | 20 | 0.7 | 0.7 | |
| 300 | Burst | 145 | 167 | 33 | 8 | 8 | 5 |
| 2,000 | Adding them all | 1,210 | 963 | 261 | 131 | | 40 |
| 2,000 | One add | 1.1 | 727 | 9 | 3.7 | 1.8 | 33 |
| 2,000 | One removal | 165 | | 73 | 3.4 | 2.2 | |
| 2,000 | Burst | 285 | 785 | 101 | 17 | 12 | 31 |

After the burst, stored state is 4 KB for 3 members, 220 KB for 300 and 1,127 KB for 2,000.

The tree fills in as devices commit their own key updates, which those of a large group [do early](blank-trees.md). With 2,000 members
taken at random, the next removal takes 28 KB after 8 have done so, and 8 KB after 64. Removals, and updates committed by another device, blank it again.

A standby package takes 196 bytes in the roster. The roster keeps about 100 bytes for a device that was revoked or lost the right to write, and 230 for a removed device's
standby package. A path's secrets take 82 bytes for each recipient, and a chapter about 70 for each epoch.

## The store

`cargo run --release -p tessellate-storage --example measure TOPICS 6000000`, on a busy 32-vCPU AMD EPYC (Zen 5) VM:
400 B records, offered at 400,000 a second to Zipf-chosen topics.

| Topics | 10,000 | 500,000 | 1,500,000 |
|---|---|---|---|
| Records a second | 400,000 | 392,000 | 303,000 |
| CPU a record, all threads | 1.8 µs | 3.0 µs | 3.9 µs |
| Finding a random topic's logs, p50 / p99 | 61 / 401 µs | 49 / 150 µs | 52 / 164 µs |
| Reading 100 records, p50 / p99 | 0.1 / 4.6 ms | 0.5 / 4.2 ms | 0.4 / 3.2 ms |
| Memory at the peak / 25 s later | 466 / 69 MiB | 731 / 127 MiB | 747 / 144 MiB |
| Reopening | 0.7 s | 1 s | 1 s |

These are single runs. At this rate the heap and the log are past the page cache, so reading and reopening wait for the disk.

From about 35 MB/s on, the heap is written past the page cache, and from huge pages. With transparent huge pages set to `never`, a virtual disk took only a quarter as much.

## The consensus model

`cargo test -p tessellate-consensus -- --nocapture` prints these. The model is also run without each of eleven rules, and finds a fork every time.

| Scenario | Search | Result |
|---|---|---|
| Three proposers | all 40,294 states | no fork |
| A lying relay and three proposers, with one honest relay cut off | all 25,472 states | no fork |
| The same with two proposers, and two honest relays silent to just one other | all 2,912 states | no fork |
| A member that proposes two values | all 16,979 states | no fork |
| A wiped disk | all 226,486 states | no fork |
| A disk wiped twice; two wiped disks; an old disk and a reboot; a wipe and two values | 20,000 random walks each (`MODEL_WALKS`) | no fork |
| A lying relay with a member, or with two honest relays silent to the other two; a wipe with an unnoticed old disk | until a fork | fork, as [expected](../docs/consensus.md#limits) |

With three relays voting and a fourth that answers only heartbeats, a change took 5 to 7 s in the simulator.

## Fuzzing

Under cargo-fuzz, `board-update` found nothing in 15 million runs (7 minutes, two processes, no sanitizer).
