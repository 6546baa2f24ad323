# Holding the top rate for a whole minute

This follows [what a relay spends on a record](../owner-path/README.md). A [second pass](second-pass.md) follows it.

## The problem

0.2.0 saved 223,000 edits a second at 23 µs each in a short run with 3,000 groups. At the real size, 10,000 groups for 60 s, it saved
121,000 at 46 µs, against 92,000 at 63 µs for NATS JetStream. The target is three times NATS at a third of its CPU.

So there were two jobs: to stop the decline, and then to cut the cost.

## Stopping the decline

Two relays save an edit, so writers never wait for the other three. One of those fell behind, pulled records that were only
queued, got them a second time, and compared each repeat with its disk. That was 36% of the profile in the slow state.

| Change (2eb42cb) | Why |
|---|---|
| At most 1,000 overtaken runs a second are compared with the disk. The rest are left out of the receipt. | A receipt that late is needed by nobody. |
| A routine listing's pulls wait as long as a parked batch does. | The listing names records that are still in batches. |
| A node remembers who covers a batch that it has not had yet. | A node that is behind hears that first. Forgetting it left the batch's pledge rows on disk for a review. |
| The brake: while a trunk holds over 2 MB more than its link needs, a device whose read is over 4 KB is read at 2 MB/s. | Without it nothing bounds how far the slowest relay's readers lag. |

**We had rejected the brake**, since it lets one operator throttle all. The floor settles that: 2 MB/s is thousands of edits a second
for one device, so a slow or hostile relay can slow an import and nothing that a person does. The floor is also its limit. With
twenty bulk writers on three processors it let through about what the relays could take, and repair had work again.

These went in together with the first five rows below, and held 157,000 to 208,000 a second at full size on a busy machine.
Their separate figures were not kept.

## Cutting the cost

Shares are of all the relays' threads, from `perf record -e cpu-clock -g` on a busy machine. There identical runs gave anything from
82,000 to 325,000 edits a second. Only shares, and two builds that ran *at the same moment* on different processors, told us anything.

| Change | Before | After |
|---|---|---|
| SHA-256 in sixteen AVX-512 lanes, for digests, chains and Merkle nodes | | |
| The heap is written past the page cache once it takes about 35 MB/s. Fresh cache pages cost up to 17 times as much. | | |
| Tails of 128 MiB in place of 64. A flush costs by the log, not by the byte. | | |
| An origin that takes over 10,000 records a second spaces its batches out, up to four times. | | |
| The generator: groups found by hash, and light boards touch less memory | | |
| **A tail is indexed only when it is read.** An append leaves a 24-byte mark, and the flush sorts the marks. | 9% on the main thread | 2% there, and 2% more in the flush |
| During a flood, chunks go to the heap from 128 B and not 384. A lone record of this workload fell just short, and made the index 47 B an edit. | Index writes 3.5% | 1 to 1.4% |
| The origin hashes lone records side by side, copies records into one buffer, and takes them while the socket's bytes are still in the cache. | One-at-a-time SHA-256 3.6% | 1.2% |
| **Topics are prefetched** two, four and six appends ahead, one link of the pointer chain at each. | Warming 11.5% | About 7%, lookups included |

The lazy index is the one change of design. The index served reads, and under this load nearly nothing is read before it is
flushed. Each mark is indexed at most once, by the first read of its group, so that read is slower than before.

We had "warmed" 64 topics at a time with ordinary reads, to stay in safe Rust. Such a loop overlaps its misses with each other, but not
with any work. The prefetch instruction needs one `unsafe` line.

| Two builds at the same moment, `--time-scale 0.22` | Thousand edits a second | µs an edit |
|---|---|---|
| Before the last four rows, and after | 152 and 204 | 28.2 and 20.6 |
| With the lazy index alone, and with all four | 196 and 208 | 23.0 and 21.7 |

## Tried and not kept

On an otherwise idle Zen 3 machine, single runs of `saturate --time-scale 0.35 --relay-cpus 0-5`. It has no AVX-512, unlike the
Zen 5 machine of the tables above.

| Build | Thousand edits a second | µs an edit | Relays' memory, MiB |
|---|---|---|---|
| 773b6f2, before the last four rows | 222 | 24.6 | 2,016 |
| After them | 243 | 22.0 | 2,105 |
| With huge pages (`MIMALLOC_ALLOW_THP=1`) | 259 | 20.6 | 2,218 |
| With tails of 256 MiB | 243 | 21.6 | 3,363 |

- **Huge pages** gave 6%, where one run on a busy machine had suggested 25%. They keep half as much memory again resident in an idle
  node, which would miss the target for idle groups. An operator can set the variable.
- **Larger tails** buy nothing more.
- **Fat LTO with one codegen unit** took 4.5 minutes to build in place of 1.5, and left the profile's shape as it was. The small
  functions that looked badly inlined were only where the cache misses land.
- **Spacing out all of a node's work during an import** (`stretch-for-imports.patch`). We guessed that more nodes meant smaller batches,
  and so more signatures and syncs. Side by side at two nodes a relay: 110,000 a second at 35 µs, both with it and without.

## Twice the nodes

We had blamed the generator's ten writers. `workloads/scale-out.toml` adds writers, readers and groups with the nodes, and it did
no better. With 0.4 of a processor for each node, 1.5 s of warm-up and 18 s measured, on the idle machine:

| Nodes a relay | Processors | Thousand edits a second | µs an edit |
|---|---|---|---|
| 1 | 2 | 117 | 16.9 |
| 2 | 4 | 177 | 22.3 |
| 4 | 8 | 183 | 43.0 |

Profiles of the same on the busy machine show two causes.

- **The hop.** With N nodes, all but 1/N of submissions, deliveries and receipts cross from a gateway to an owner or back. Trunks and
  decoding went from about 11% of the profile with one node to 17% with two. That cost is bounded, but most of it comes with the first doubling.
- **Fresh pages.** A third of the relays' time at two nodes, and 39% at four, was the kernel clearing pages, which in a virtual machine
  includes the host finding them. Each node touches two tails and two log files once, about 0.5 GB, and a run this short is over before
  that is paid off. A node that stays under 35 MB/s also keeps writing its heap through the page cache, so a slow run stays slow.

The workload now warms up for 30 s. **That did not cure it:** with 15 s of warm-up and 0.6 of a processor a node, one node a relay saved
174,000 a second at 16.8 µs, and two saved 233,000 at 24.1, which is 1.34 times. So fresh pages at the start are not the whole of it. That
run was not profiled. It also has twice the groups and busy threads on one machine's caches and disk, and no run has separated
those from the hop. The test that would is one machine for each node.

We did not lower the flood's threshold: a returning relay's repair would cross it, and the
devices that ask for those records next would be served from the disk.

## Where it ended

`saturate` at full size and length, `--relay-cpus 0-5 --nats`, on the idle Zen 3 machine. **The decline is cured, and the target is missed.**

| Commit | Thousand edits a second | µs an edit | NATS 2.15.1 in the same run | Throughput | CPU an edit |
|---|---|---|---|---|---|
| 6f2e27c | 232 | 22.8 | 107 at 54.1 | 2.2 times | 42% |
| ff5043e | 230 | 23.6 | 95 at 60.7 | 2.4 times | 39% |

Readers are about 0.2 s behind at p99, where they were 10 s. The relays use 5.3 to 5.4 of their six processors, and the busiest main
thread is 95 to 98% busy. So only a lower cost would help, and it would have to fall by a further 15 to 20%.

The profile is flat: copying is 13%, AES-GCM for TLS and QUIC 7%, SHA-256 8%, and prefetching and finding topics about 7%. The flush's thread
takes 13% and the log's 5%, their copying included. NATS is spared the encryption, the hashing and the signatures.

Not built: decoding a device's records without an allocation each, prefetching the gateway's listeners, `O_DIRECT` for the log, and a shorter
pledge row, which by its fields is nearly a fifth of the log's bytes. The profile puts each at 1 to 2%.

**A wrong alarm.** ef41ada undid one of the generator's savings in the belief that it left a restarted device's outbox rows on disk. The
test written for that passed without the fix: such entries have ticket 1, not 0. The saving is back, and the test stays.
