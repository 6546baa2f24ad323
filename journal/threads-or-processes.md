# Threads or processes around one owner

## Problem

A node's main thread was full at about 12,500 devices, and each further node on a machine paid again for syncs, signatures and trunks.
A machine should have one of each. Its sockets can then be on threads of that process, or in gateway processes beside it.

## Options

`peak-slice --scale 2` without its faults and idle groups, on one quiet machine with 32 cores, measured for 15 s in each run. None had a violation, and all were valid.

| Layout of a relay | Runs | µs an edit | Wake-ups, syncs an edit | Fullest main thread | Seen excess p50, p99, ms | Saved |
|---|---|---|---|---|---|---|
| **One node, with threads for sockets** | 3 | 266 to 276 | 0.46, 0.035 | 95% | 14 to 16, 36 to 77 | 30 to 34, 60 to 121 |
| One owner and two gateway processes | 2 | 340, 347 | 0.92, 0.039 | 55% | 17 to 19, 137 to 141 | 27 to 28, 135 to 147 |
| Two nodes that each do both | 3 | 350 to 367 | 0.83, 0.073 | 77% | 12 to 13, 128 to 137 | 24 to 26, 127 to 141 |

Threads won by a fifth. Gateways spare the owner, but every record crosses a trunk on the way in and out, and waits for two more beats.
The loser needs no patch: it is the lab's `--nodes 3 --owners 1`, and an operator's `--owner-only` and `--gateway-only`.
The tail of about 130 ms with several nodes is also 83570da's (124 and 203). It is about the distance to another relay, and its cause was not looked for.

Threads leave the main thread as the limit. It was 95% busy here, so a machine with this load has no room for a neighbour's devices.
The gateways' fan-out stayed on it, because it shares its state with the owner. It is about 3% of a node.

## How the threads work

Connections are dealt out to banks, and any one thread at a time can serve a bank. The lock is held only to hand orders over.

- The main thread serves the banks itself for up to about 190 calls a turn. A node with an ordinary load wakes nobody.
- Beyond that, helpers take all the writes. At first the main thread joined in until its next beat, and was then not free when its sync ended. That change was not timed alone.
- Helpers wake nobody. The main thread collects their results in its next turn.

## The limit on descriptors

Where a process may have only 20,000 descriptors, threads cannot hold a machine's share of the peak. At three times `peak-slice`, on separate machines, a node had 18,600 devices.
At least one reached its limit of 19,000. The refused devices kept dialling, handshakes took a third of a core, and seen p99 was 7.6 s. Nothing was lost.
There a machine needs three nodes to take a neighbour's devices. Serving banks in child processes would avoid that, and was not built, since an operator can raise the limit.
`limits.sessions` now follows it.
