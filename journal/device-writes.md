# What a delivery costs, and what does not help

## Problem

At the peak a device gets two deliveries a second, so nothing shares a write: an edit costs about five writes for its readers, one for
"saved" and one read. To profile that shape we ran `full/peak` at 0.015 scale without idle groups: 15,000 devices and 6,000 edits a second
on five nodes. `send` was 22% of their CPU, TLS 5%, the gateway's own code 5%, QUIC and UDP 21%, and the disk threads 12%.

The host was shared and noisy, and equal runs differed by a fifth. But the five nodes of one run differ by under 4%, so each
setting below was given to one node of the same run.

| Tried | Result | |
|---|---|---|
| `io_uring` for a turn's writes ([the benchmark](device-writes/sends.c): 32 writes to 8,000 quiet sockets) | 11.2 µs a write against 12.3; 6 to 10% less in each of four rounds. Registering the sockets gave nothing more. | Not built. It is 2% of a node, for `unsafe` code and a fallback. The time is TCP's, on cold sockets, and on loopback includes receiving and waking the reader. |
| Transparent huge pages | 0.44 cores against 0.43 | Left off. |
| Turns every 2, 3 or 4 ms instead of 1 | 0.39, 0.38 and 0.36 cores against 0.41. At 4 ms, seen and saved each rose 2 to 4 ms. | 2 ms. A node now naps only after eight quick turns, so a lone request pays nothing. |
| Our own TLS records, encrypted in place | | Not built. rustls's copying is under 2%. |
| Queueing shared messages, not copies | Not measured by itself | Kept: it removes two allocations from a delivery. |

## Not crossing between nodes

With one gateway chosen by the device's id, an edit at a relay of many nodes crossed between them about seven times, and every node sent
to every other at each beat. Now a device with one small board open moves to the gateway for that board's shard. With three nodes a relay,
this and the longer turns took 859 µs an edit to 729, in one overloaded run each. The gain should grow with the number of nodes.

A move costs a handshake and fresh subscriptions, so it waits about 5 s. Groups of over 64 devices stay spread: one gateway should not write to all of them.

## The big board

2,000 edits a second to 2,000 viewers were 4 million messages and 250,000 writes a second, and filled the main threads. Each topic now has
a budget of 16,000 writes a second at each relay. Beyond it, records wait for up to 20 ms, and leave as one run for each log, encoded once.
A board with ten edits a second never waits. The whole board then cost the relays 1.1 to 1.6 cores.

The rest of the void run was the load generator, and a profile of it surprised us twice:

- Full readers spent 1.8 cores resolving conflicts, and more each second. Light writers never merge, so each of their keystrokes
  was concurrent with the board's whole history, which no real editor's is. They now keep to their own text and shapes.
- Light readers spent 1.6 cores on chain hashes that the next run states anyway. They now hash only before the cursor is looked at.

| One run each, 15 s on 16 shared CPUs | The board's seen p99 | Other groups' p99 (quiet: 13 to 17 ms) |
|---|---|---|
| Gathered runs | 3,293 ms, void | 204 ms |
| And a lighter generator | 293 ms, void | 48 ms |
| And light viewers at a low priority | 90 ms (median 37) | 25 ms |

An earlier run of the last row, beside a build on four of its CPUs, was void at 428 ms. The valid one kept 13.6 of the 16 busy.

## A device's own cost

A lone keystroke's profile is flat. Waking threads is a third, for two syncs and three arrivals; checking three receipts is a tenth.
Dropping the second sync would halve the wake-ups for the disk, but that sync is what keeps a proof through a power loss. It stays.

## An attachment was written twice

Its chunks went into the outbox and into the attachment's own rows, so 135 ms passed before the first byte of 10 MB left. The outbox's rows now leave the data
out, and a restart reads it from the attachment. In three alternating runs on a busy machine, an upload took 271 to 323 ms against 318 to 356. Most of the rest is the
upload window, which starts at 256 KiB and grows by half each round trip. It stays, since it keeps edits from queueing behind an upload on a slow link.
