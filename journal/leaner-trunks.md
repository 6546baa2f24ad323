# Leaner trunks, without leaving QUIC

**Long trunks now gather their frames and send less parity, which saves about a sixth of their bytes and packets. Sealed datagrams beside QUIC were not built,** since the profile leaves them about 4% of a node's time.

## The problem

A knock-out that sent bare sealed datagrams had saved 7.4% of a node's time, on trunks with no loss and so with no parity or resends. `perf` of 0.7.0 at `workday --scale 0.4` says where that lies.

| % of a node's time | | Would our own datagrams save it? |
|---|---|---|
| The kernel's sends and reads | 5.5 | No. Only fewer packets would. |
| The packets' cipher | 1.2 | No |
| The rest of quinn: framing, acknowledgements and loss | 3.5 | Most of it, but we need a measure of loss and rate of our own |
| Parcels and parity | 2.4 | No |

So a second transport, with its own nonces, replay window and rate limit, would gain less than sending less often does.

## What was built

- **Gathering.** Forwards give nearly every turn a frame for nearly every peer. A trunk with a round trip of over 8 ms now sends twenty times a round trip, and at least every 6 ms. A quiet one has four sends saved up, and bulk is exempt, since its rate goes by round trips.
- **Longer blocks.** Each block of 12 ms got a parity shard as large as its largest piece. At a loss of 0.1% only one frame in a thousand waits for parity, which no p99 shows. Below 0.18% a block now lasts 36 ms.

Each pair ran side by side on a busy machine, once.

| For an edit | Bytes | Of that, framing and parity | Packets | µs |
|---|---|---|---|---|
| Scale 0.4: neither | 2,048 | 634 | 1.95 | 525 |
| Both | 1,704 | 286 | 1.62 | 498 |
| Scale 0.3: neither | 2,194 | 725 | 2.23 | 809 |
| Gathering alone | 2,315 | 844 | 2.26 | 776 |

**Gathering alone showed nothing at a third of the peak's load,** where a trunk seldom sends that often. At the whole load it has been measured only together with [abridged frames](cheaper-edits.md): 1.46 packets an edit became 1.07 on one machine, and 1.0 became 0.68 with packets of 9,000 bytes.
Framing differs much between runs, since a trunk turns its parity off after a spell with no loss. `steady-lossy` keeps the short blocks, and was not played again.
