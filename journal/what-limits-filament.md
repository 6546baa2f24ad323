# What limits filament, and how this design avoids it

Filament is the existing system of this family: MLS epochs ordered by Multi-Paxos, with relays as acceptors. We did
not read its source. The figures here come from a study of it, at commit b8639f1, made before this project began.

## The problem

Its design suggests two culprits: an actor per group that connects to every peer, and one commit per epoch.
Both exist, but the profiles put the time elsewhere. Fixing only those two would have left it as slow as before.

| Seen in filament | Cost | Here |
|---|---|---|
| Live delivery rescans the group's log for every subscriber | 83% of CPU with one busy group | A record is encoded once when its log grows, and copied into each listener's buffer. The live path never reads the store. |
| Every proposer's stream replays commits on its own copy of the MLS state | 99% of CPU with 300 proposers; no commit in 40 s | A relay keeps one public state per group and validates off the main thread. Devices post intents, and one committer batches them. |
| A connection per device, group and acceptor | QUIC took 47% of CPU at 966 groups; about 3 TiB a relay at 1.5 million groups | One socket per device. Trunks per pair of nodes that share shards. An idle group is rows on disk. |
| Each edit is stored on one acceptor | 21% of edits undelivered with one acceptor stopped | Saved takes two signed receipts, and all five get a copy. |
| Backfill competes with live work as an equal | 1,000 readers took live p99 from 11 ms to 10 s | Reads are paged, queued by class and capped per turn. |
| Forks in 2 of 18 trials of concurrent key updates, around a model-checked core | | The simulator drives the whole node and the whole device, not only Paxos. |

## What follows from it

The last row set the shape of the code: both protocol cores are free of I/O, so that the simulator runs the
production logic. The third set the rule that nothing exists per group unless the group is busy.

A wrong guess that we nearly inherited: that consensus is the scaling problem. At the peak there are 333 membership
changes a second and 400,000 edits. Consensus has to be right and has to survive bursts, but the CPU goes to edits.
