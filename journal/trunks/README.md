# Trunks: QUIC datagrams with adaptive parity

## Problem

The main figure is the slowest 1% of edits. A live frame holds the edits of many groups and takes 1 to 70 packets. If one packet is lost and sent again, those groups wait a round trip,
90 to 330 ms, and so do their later edits. At 0.1% loss, 7% of 100 KB frames lose a packet.

## Method

`cargo bench -p tessellate-node --bench trunk -- …` runs two ends over an emulated 150 ms round trip with packets of up to 1,452 bytes, for 20 s after a warm-up. Both ends send.
On commit 909fb12, `git apply journal/trunks/variants.patch` adds the losers, chosen with `TRUNK=stream`, `twice`, `cubic`, `bbr`, `unrationed`, `no-bursts`, `no-gso`, `no-probing` or `eager-acks`.
`tcp.py` measures TCP, one way, through TUN devices. `results.txt` has every QUIC run. Each figure is one run on a 32-core VM that was heavily loaded, so differences of a few ms or a few points of CPU are noise.

## Results

Delay beyond the link's at p99, in ms. "Behind" means that it never caught up.

| 4 KB frames, 2 MB/s | No loss | 0.1% | 1% | 1%, cap of 24 Mbit/s | 0.1%, cap of 40 Mbit/s, with repair | Bytes sent at 1% |
|---|---|---|---|---|---|---|
| TCP, CUBIC | 1 | behind | behind | | | |
| TCP, BBR | 265 | 425 | 563 | | | |
| A stream each turn, quinn's CUBIC | 3 | behind | behind | | | |
| A stream each turn | 3 | 4 (p99.9: 173) | 172 | 178 | 17 | 1.04× |
| Sent twice, 5 ms apart | 4 | 4 | 7 | behind | 6 | 2.08× |
| Parity, quinn's BBR | 3 | 3 | 26 | 210 | 4,821 | 1.27× |
| **Parity** | 3 | 3 | 8 | 10 (one run in five: 184) | 6 | 1.26× |

| 100 KB frames, 10 MB/s | No loss | 0.1% | 1% | Bytes sent at 1% | CPU of one end at 0.1% |
|---|---|---|---|---|---|
| A stream each turn | 6 | 174 | 182 | 1.04× | 11% |
| Sent twice | 7 | 10 | 178 | 2.07× | 18% |
| **Parity** | 6 | 11 | 14 | 1.11× | 14% |

Sending twice is as good as parity for small frames and far simpler. It fails for large ones, where both copies lose a packet, and under a cap. Parity gets cheaper as load rises, which is when bytes matter.
A link with no recent loss, or a round trip under 8 ms, uses plain streams.

Smaller settings, with 100 KB frames at 0.1%, beside 14% of a core: without segmentation offload 16%, with 8,952-byte packets 8%. Turning off MTU discovery (14%) or acknowledging every second packet instead of
every seventeenth (12%) changed nothing that this machine could show. About half of the CPU is the kernel's. The emulator saturates near 25 MB/s each way, so faster links are not measured here.

## What failed on the way

- **One delay-based window for everything.** It passed this bench. But scheduling delay on a busy host looks like a queue, and people do not type more slowly when told to.
  It was the chief suspect when `steady` collapsed on a loaded machine, though that machine also starved the nodes of CPU, so the cause was not proved. Delay now limits only repair traffic, and only heavy loss cuts the window.
- **Trusting stream priorities.** Repair at the lowest priority still fills the window and the bottleneck's queue. Worse, quinn sends no acknowledgements while its own window is full, so two busy ends inflate each other's
  round trips. Without the ration for bulk, p99 under the 40 Mbit/s cap is 992 ms.
- **Parity for independent losses only.** With 1% loss in bursts of four, p99 was 187 ms. Covering the largest recent burst gives 6 ms, for 1.44× the bytes instead of 1.26×.
- **Parity during congestion.** Under the 24 Mbit/s cap, loss raised the parity, which raised the loss: p99 2,200 ms. An overloaded link now drops parity, and its losses are not counted.
- **Resending after a fixed time.** A queue made every frame look lost, and the copies lengthened the queue. A frame is now sent again when a later one has been reported.

## Known weaknesses

- The round trip cannot tell which direction has the queue. When both ends repair through a cap, one may get a quarter of what the other does.
- Repair yields to any loss-based flow that shares its bottleneck, until the longer delay is accepted as the path's.
- On a short, narrow link that repair fills (20 ms, 30 Mbit/s, 1% loss), live p99 was 37 ms.
- Consensus messages under 4 KB or over 1 MiB, and traffic between a gateway and another relay's owner, have no parity.
