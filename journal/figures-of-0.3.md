# The figures of 0.3.0 and before


This was the performance page until 0.4.0. Few of its runs have been repeated since.
Figures come from the [lab](../docs/lab.md). *Seen* and *saved* are the excess over what the links allow, in ms at p99. Links are those
of five regions, with 0.1% loss between relays. Relay CPU is summed over all node processes. Figures are single runs unless they give a range.
They are from commit fc84bf8, except where another is named.
All machines are AMD EPYC virtual machines that share their hosts, and the same work costs up to twice as much on one as on another.

## The peak

`workloads/full/peak.toml` at commit 50fa844 with the change of ee8c9f8. Each relay had 32 nodes, each both gateway and owner on its own four-core machine. Those were the quickest
32 of 37 by a short probe. Devices ran on 143 more machines. Delay came from tunnels that use the same cores, and packets between relays
were up to 9,000 bytes. The 300 s follow a ramp of 50 s. In 2% of groups devices decrypt and merge, and the other readers of large groups run at idle priority.

| | Target | Measured | |
|---|---|---|---|
| Groups; connected devices | 1,500,000; 1,000,000 | 1,511,093; 1,003,157 | Met |
| Edits; deliveries a second | 400,000; 2 million | 419,818; 2.23 million | Met |
| Changes a minute | 20,000 | 20,062; p99 0.64 s | Met |
| History | Clean | No violation during the run. In set-up, 7 of 161,106 teams met a defect that is now fixed. | **Missed** |
| Seen | 30 | 33; by region 30 to 35; median 11 | **Missed** |
| Saved | 40 | 45; by region 42 to 53; median 21 | **Missed** |
| Relay CPU | 50 cores | 90 | **Missed** |

A repeat with that fix (f82aaad, 34 nodes a relay, a slower set-up) had no violation, but was void and much worse: 161 and 163 ms on 95 cores. Three
load machines were starved by their hosts. Without those it gave 32 and 49.

![Latency and CPU against load](load.png)

The first run then went on at full load.

| Phase | Seen, saved | Longest stall | Also |
|---|---|---|---|
| Calm | As above | 2.7 s | |
| 300 changes in a group of 2,000 | 45, 60 | | The last outcome took 8 s, with those 2,000 devices on eight cores. |
| The 10 s after a relay is killed | 4,686; 4,391 | 9.3 s | The generator was 0.6 s behind. |
| That relay down | 157, 166 | 3.5 s | |
| It returns, and 50,000 devices ask it for backfill | 770; 1,147 | 8.5 s | The last board took 25 s, and bytes were 1.14 times those needed. |

So in that run **a relay's failure missed its targets** of 60 and 80 ms and 3 s, and the storm missed its 10 ms. No answer was wrong in these phases.

Version 0.2.0 ran 30% of the peak on 941 machines, with a relay's failure and a storm and no violation. Neither that nor the peak has been run on the present code.

`workloads/peak-slice.toml --time-scale 0.4` gives five nodes on one machine the load that each has at the peak. Two runs were valid and had no violation.

| Phase | Seen | Saved | Also |
|---|---|---|---|
| Calm | 15, 20 | 28, 42 | 3.7 and 4.3 cores, which would be 119 to 137 for the peak |
| The 4 s after a relay is killed | 1,012; 1,352 | 913; 1,262 | Editors stalled for 1.5 and 2.0 s. At 484dfba it was 5.3 to 7.6 s. |
| That relay down | 97, 104 | 35, 60 | |
| It returns, with a storm | 242, 249 | 516, 532 | |

When the relay was paused instead, a writer stalled for 3.6 s. That was two regions of this workload, on a busy machine, at 4242ca6.

## One machine

A 32-vCPU machine runs the relays, the devices and the links. Runs other than `saturate`, `faults` and `idle` are shortened with `--time-scale`.

```sh
target/release/tessellate-lab run workloads/steady.toml --time-scale 0.3 --report steady.json
target/release/tessellate-lab run workloads/saturate.toml --relay-cpus 0-5 --nats nats-server --report saturate.json
```

`baseline` is the first working commit. Its and 0.2.0's figures are from other days, and the ranges are of six runs. This version's are single runs.

| | `baseline` | 0.2.0 | This version | Target | |
|---|---|---|---|---|---|
| `steady`: seen | 156 (101–173) | 21 (20–22) | **16** | 30 | Met |
| `steady`: saved | 161 (109–165) | 37 (35–42) | **29**; worst region 30 | 40 | Met |
| `steady`: µs of relay CPU an edit | 186 (179–196) | 179 (175–194) | **215** | | |
| `saturate`: thousand edits a second | | 121; NATS 92 | **296**; NATS 81 | 3 times NATS | 3.7 in this run; see below |
| `saturate`: µs an edit | | 46; NATS 63 | **17.1**; NATS 70 | A third of NATS | 0.24 in this run |

NATS JetStream 2.15.1 keeps five replicas and syncs always, but has no TLS, signatures or access checks. That run also had `--own-worker-cpus 6-31`.
**One run does not settle the target.** NATS was slow in it: in four others it gave 90 to 101. Beside other work, 5b988de gave 2.0 times its rate at 0.35 of its CPU.

Unless a row names a commit, the next table is from 484dfba.

| What | Target | Measured | |
|---|---|---|---|
| 1% loss: seen, saved | 60, 80 | 19, 35 | Met |
| One relay killed and down: seen, saved | 60, 80 | 96, 124 with the failover, and 95, 28 after it. The longest stall 1.2 s. | **Missed** |
| The longest stall in `faults` with one relay harmed (36c5ec7) | 3 s | 0.9 to 2.5 s; with no majority 2.3 s, after all five restart 3.2 s, and mixed 7.8 s. No violation. | Met for single faults |
| Growing a relay to four nodes, and restarting all in turn (`scripts/drill`) | No stall over 3 s | 0.8 s | Met |
| 2,000 viewers, 200 editing: seen | 60 | 40; other groups 12 before and 14 during. Most viewers run at idle priority, and 20 devices are timed. | Met |
| Idle groups | 256 MiB a relay; serving in 2 s | 171–173 MiB at 50,000 groups and 183–191 at 100,000 (shortly before c4bc68c). A node started on 1.5 million copies of a group in 0.7 s, and held 80 MiB (`--bench idle`). | Met |
| A connected device at its gateway | 16 KiB | 10.2 KiB, and 5.1 more at its owner (`--bench connections`). With its kernel socket, 0.2.0 held 13.9. | Met |
| Twice the nodes and processors (`scale-out`, five writers a team) | 1.8 times | 1.37 from one node to two (5b988de, on a busy machine). From two to four, an earlier commit gave 1.03. | **Missed** |
| 100 nodes a relay | Works | At an earlier commit, `steady` and a relay's death ran on 500 nodes with no violation. They filled their ten machines: seen was 340. | Met |

## Membership

`workloads/burst.toml`, whole, with edits flowing, and seeds 11 to 13. Every run was valid and had no violation. The figure is the slowest change, in seconds. All 2,000 devices share one machine's 32 processors,
so the machine matters. The two commits ran in turn on an AMD EPYC VM that ran nothing else. Its host kept the processors waiting for 6 to 8% of the first two runs of 8222f92, and 4 to 5% of the last two of 0.3.0.

| What | Target | 8222f92 | Release 0.3.0 |
|---|---|---|---|
| A lone change | 1 | 0.73, 0.79, 0.72 | 0.62, 0.62, 0.68 |
| 300 changes in a group of 2,000, all online | 2 | **2.69, 2.44, 3.23** | 1.93, **2.21, 2.18** |
| The same: until newcomers have saved an edit | | 3.3, 3.4, 3.4 | 2.4, 2.6, 2.5 |
| The same with the committer killed | 4 | 3.2, 2.9, 3.3 | 3.1, 3.5, **4.1** |
| Onboarding 2,000 devices | 10 | **11.3**, 9.4, 8.4 | 10.0, **10.2, 10.2** |
| Revoking a device from 300 groups | 5 | 2.0, 2.1, 1.5 | 1.6, 1.9, 1.6 |

**The burst misses its target, and is slower than in 0.3.0.** It takes 3 or 4 epochs, each with plain HPKE for nearly every member, and the group is still filling its tree when it begins. The lab counts 334 to 516 KB for each of the run's devices in that phase, against 207 to 215.
The 1,490 devices that only read run at idle priority, and follow some seconds later. When a second relay goes down, changes wait 4 s once.

## Catching up

| What | Target | Measured | |
|---|---|---|---|
| `scripts/storm`: rise in seen | 10 | 6.0, from 12.7. With pacing off, 73. | Met |
| The same: last board; bytes served over needed | 30 s; 1.2 | 19.5 s; 1.02. With pacing off, 23 s; 1.02. | Met |
| `repair`, against the load missed | 5 times | 12.6 at 10,000 edits a second a node. The peak has 13,000. At 30,000, e67c860 gave 5.7 (4.9–6.2). | Met |
| A newcomer behind a million edits (`--bench long_history -- 10000000`) | 2 s | 0.13 s (0.09–0.17), over the time between two snapshots | Met |
| A relay's table for that board of 1.0 MB | Follows the board | 1.9 MB, beside write-ahead logs of a fixed size. [An epoch leaves 140 bytes](../docs/storage.md#what-grows-with-age) for good. | Met, but for that |
| Ten million edits and a board 10.7 times as large | No faster than the board | The newcomer's time 11.4 times and its memory 5.9; the relay's table 7.7. At two earlier commits the time was 9.7 and 11.1 times. | Met within the scatter |

The storm's relay had missed an hour at 278 edits a second. The crowd, the live devices, that relay and the others each had their own processors on one machine.
Seven runs at earlier commits rose by 1.0 to 13.7 ms, and one with pacing off by only 1.5. On 13 machines, b4cd97e rose by 0.5 to 6.7 ms, and by 526 with pacing off.
A board gets no snapshot until a second writer has connected, and 100,000 single records then take a newcomer 1.4 to 1.8 s.

## What limits the misses

- **The peak's tail** is mostly the machines'. The median worker's teams had 23 and 39 ms, and the worst workers were those whose hosts took processor time away.
  Nodes' main threads were 33 to 69% busy, and the rest of a machine, mostly its tunnel, used over twice as much CPU as its node.
- **The peak's CPU.** A quarter of the edits already costs 60 cores, since a batch, a sync and their signatures cost the same whatever they carry. A node's profile is
  flat: the kernel 34%, mostly one `send` for each delivery, signatures 13%, TLS 10%, the relay's logic 9%. io_uring saved only 6 to 10% of a send. Fewer nodes
  cost less, but then the slowest machine fills: at 20 a relay a tenth of the peak took 5.8 cores, and seen was 110.
- **A relay's failure at the peak.** All its devices go to the nearest survivor, whose nodes take 6,000 handshakes each, and then twice their load. Half of a full node's time is socket writes.
- **One relay down.** 84 ms is geometry: Washington's devices go through Frankfurt even to São Paulo, while the measure assumes the best path.
- **`saturate`** uses 5.1 of its six cores, and meets three limits at about the same rate. A writer is one task that signs every edit, and makes 24,000 to 32,000 a second. The busiest main thread
  runs 82 to 88% of the time. The one disk takes 4.3 KB an edit, and is 89 to 95% busy. The relays' time is 72% main threads, 17% flushes, 6% the log and 4% compaction.
- **Twice the nodes.** The relays' processors are full, and an edit costs 25 µs in place of 18. The busiest groups fall to one node of each pair, filling the page cache takes 8%, and half of the traffic
  crosses to another node. It has not been run with a machine for each node. The peak's load does scale out: a node does the same work in a thirty-second of it as in the whole.
- **Overload.** At about 12,000 new groups a second, with a million devices enrolling, three of 34 shard ranges stalled for a minute or more before they recovered. The cause is not known.

The [journal](README.md) has what was tried for each.

## Sizing

An operator carried the peak on 32 four-core machines, with 18 cores in its nodes and 11 GiB of memory. Each node had 6,300 devices and stored 13,000 edits a second.
Leave room for a neighbour's devices, which double a node's connections.

The rest is extrapolated. Without tunnels, those 32 nodes should fit on eight machines of eight cores. An hour missed at the peak is 1.44 billion records and 290 GB. At the slowest
measured 119,000 records a second a node, they would be repaired in a little over 6 minutes, given 6 Gbit/s.

## Operations

`cargo bench -p tessellate --bench operations` at 484dfba, on loopback without delay. It had 14 processors, while other work ran on the rest.

| Median of 5, ms | 3 members, 10 keys | 300 members, 10 keys | 2000 members, 10 keys | 3 members, 100000 keys |
|---|---:|---:|---:|---:|
| `Client::open` | 1.9 | 2.1 | 1.8 | 12.5 |
| `open_board` | 0.416 | 1.4 | 6.8 | 185.1 |
| `sync`, connecting first | 11.4 | 13.7 | 28.4 | 15.0 |
| `sync` again | 6.0 | 5.6 | 5.6 | 6.5 |
| `edit` | 0.105 | 0.095 | 0.124 | 0.137 |
| `saved` | 4.4 | 4.4 | 6.3 | 6.5 |
| `members` | 0.050 | 0.156 | 0.798 | 0.068 |
| `Client::create` and `sync` | 13.6 | 15.5 | 13.3 | 13.4 |
| `add` | 18.7 | 28.7 | 52.4 | 22.1 |
| The newcomer's `sync` | 8.4 | 7.3 | 62.5 | 395.2 |
| `add_attachment`, 10 MB | 307.6 | 285.6 | 297.1 | 313.3 |
| `attachment`, 10 MB | 90.2 | 84.6 | 87.8 | 89.7 |
| `rotate` | 13.2 | 29.3 | 145.0 | 14.6 |
| `remove` | 16.7 | 28.8 | 140.6 | 25.6 |
| `close` | 10.5 | 11.4 | 18.6 | 52.8 |
| `tessellate init` | 36.8 | 33.4 | 36.7 | 41.4 |
| `tessellate group create` | 30.3 | 29.1 | 32.2 | 51.3 |
| `tessellate board set` | 32.0 | 30.8 | 42.9 | 271.4 |
| `tessellate board show` | 26.7 | 24.9 | 40.7 | 484.8 |
| `tessellate group status` | 26.9 | 26.4 | 51.9 | 295.1 |
| `tessellate group list` | 25.2 | 22.6 | 28.5 | 50.1 |
| `tessellate group add` | 42.6 | 46.7 | 113.0 | 68.5 |
| The newcomer's `board show` | 30.0 | 37.8 | 97.6 | 706.4 |
| `tessellate group rotate` | 38.8 | 64.3 | 209.3 | 61.4 |
| `tessellate group remove` | 42.9 | 64.5 | 207.2 | 63.4 |
| `tessellate invite create` | 35.1 | 45.4 | 116.0 | 62.1 |
| `tessellate invite join` | 55.0 | 75.3 | 246.6 | 85.2 |

The last column's board has no snapshot, and its keys were written in bursts, which share records. In the same conditions a lone keystroke cost its writer
2.2 ms of CPU, store included (`--bench device_cost`). A reader's share was below that benchmark's noise.
