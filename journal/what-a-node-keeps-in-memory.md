# What a node keeps in memory

**The target of 43 KiB a device, from 86, is missed.** That figure is all of the nodes' memory over the devices, and little of it is connections.

## Where it is

One node of `workday`'s small and medium teams at 0.4 of their size, about 25 s into the load, with about 2,400 devices of its own. A sampling allocator gave the holders, and a walk over mimalloc's pages what was resident.

| Resident | MiB |
|---|---|
| Free room in the allocator's pages of small blocks | 60 |
| Two tails of the store | 42 |
| The table's cache | 33 |
| The program | 25 |
| Connections and sessions, with their tables' free room | 14 |
| The spans that recent flushes wrote | 10 |
| Tables of the parity code | 8 |
| Topics, audiences, repair and all else | about 60 |

An idle connection holds under 4 KiB outside the kernel: 1.2 in its bank, 1.3 for two AES-GCM keys, 0.5 more in rustls and 0.6 for its session. It has no buffer.
With the tables' free room, a standby for every device adds about 6 KiB a device at most. Half of that would go with a record layer of our own, which was [deleted](what-an-edit-costs.md#steps-that-stayed) for its bugs.

## Tried

Single runs on an overloaded machine, but for the first.

| Option | Result |
|---|---|
| No huge pages | 1,901 to 1,916 MiB against 1,917 to 1,983, in three runs each of [`neighbour.toml`](socket-threads/neighbour.toml). I had expected the set-up's surge to leave far more behind. |
| The allocator gives free pages back at once | 264 to 269 MiB a node, against 253 to 273. The free room lies inside pages that are in use. |
| **Keep a flushed tail's memory only if the tail filled up** | Chosen. Under an ordinary load the spare lay idle for 8 s of every 10, and the active tail was resident at its full size from its start. Its pages are now faulted in again, about 1,300 a second in `workday`. It should save about 60 MiB a node there, or 10 KiB a device. Both figures are computed: the runs that followed were too small to keep a spare under either rule. |

The allocator's free room is the largest part left. A node has about 30 threads, each with pages of its own for each size of block. Fewer job threads, or collecting in idle ones, were not tried.
