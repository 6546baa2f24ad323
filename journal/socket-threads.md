# Who serves devices' sockets

**Three targets are missed.** A node does not carry twice the rate in `saturate`, CPU for an edit did not fall from 270 to 150 µs, and no run shows a survivor's threads under 70% throughout.

## Problem

[Helpers](threads-or-processes.md) took sockets only in a turn with over 192 calls, or one that was already late. With a turn each millisecond, the main thread is full before that happens.
It also joined in every read, and what a helper had read waited for its next turn.

## Where the time goes

Flat profiles of release 0.5.0 on an overloaded machine, in percent of all threads. Symbols were sorted by name, so the shares are rough.

| | `workday`'s teams at 0.4 of their size | `saturate`, with 600 groups |
|---|---|---|
| Main thread | 62 | 81 |
| Of that, the kernel's network code, ciphers, QUIC and banks, for devices and trunks together | 18 | 17 |
| Of that, the gateway's own code, with fan-out | 2.4 | 1.6 |
| Helpers | 19 | 0.6 |
| The hottest function | 2.7, the allocator | 5.4, copying |

So in `saturate`, moving every socket off the main thread, trunks included, would allow about 1.3 times the rate. Twice needs the owner itself on two threads, which was not built.
Fan-out stayed where it is, since it is a fortieth of a node and shares each session's backlog with the answers. A crowded board was not profiled, and may differ.
No thread makes a system call cheaper, and a hand-over costs about 37 µs on these virtual machines. The [floor](what-an-edit-costs.md) of 90 µs is mostly a matter of cache misses.

## Options

[`neighbour.toml`](socket-threads/neighbour.toml) through [`busy.py`](socket-threads/busy.py), with a turn each millisecond in every row. [`trial.patch`](socket-threads/trial.patch) applies to 7aceb2dd and has the three designs.
Two runs shared 32 cores at a time. **That was a mistake:** the machine was so full that the waits say nothing, and all costs are high. No run had a violation, and one of the second row's was void.

| Design | Runs | µs an edit, calm | With a relay down | Fullest main thread: median second, % | Worst second | Fullest helper's worst |
|---|---|---|---|---|---|---|
| The old rule | 3 | 312 to 331 | 315 to 329 | 60 to 65 | 86 to 98 | 29 to 36 |
| Writes go to helpers in any turn that would pass half of its time | 6, three of them without huge pages | 322 to 358 | 309 to 346 | 54 to 59 | 74 to 91 | 24 to 26 |
| Two threads own the sockets for good, and poll them | 3 | 364 to 366 | 329 to 351 | 43 to 46 | 72 to 80 | 40 to 44 |

Owning threads take 19 points off the main thread, and cost 13% more CPU all day. Deciding turn by turn costs half as much, and gains a third as much, since reads stay behind.
**Wrong guess:** I expected the second row to be nearly free, and to gain most of what the third does.

## What was chosen

This rule has [since been replaced](a-turn-each-millisecond.md).

The first row while the main thread has time, and nearly the third when it has not. Every 50 ms the node adds up its turns and the calls that it handed over.
Above 70% of the time, helpers do every read and write, and the main thread only polls. Helpers wake it when they have read a message, so no hand-over waits for a timer.
It takes back orders that no helper has begun within 2 ms, so a helper without a processor holds up only the bank in its hands. A node on one processor has no helpers, and serves its sockets as before.

Reads are now ordered before the trunks are read, so that helpers work meanwhile. Desks without orders are no longer locked in each turn. Neither was timed alone.

**The chosen rule has no run on a quiet machine here.** These pairs ran at the same time, at 0.3 of the size, on an overloaded one. All were void, since the generator fell behind.

| Pair | Result |
|---|---|
| Release 0.5.0, and the chosen rule with 0.6.0's other changes | 329 and 343 µs an edit. Main threads were 73 and 66% of the CPU. Neither had a violation. |
| The trial's old rule and the chosen one, with a relay killed, and the generator 0.4 s late | The old rule had six violations: five devices were still catching up at the end, and one edit was never saved. The chosen one had none. |
| The same without a fault, on a third to a half of the 3.5 cores that they need | Both ended with over 2,000 violations, nearly all of the listed ones for saved edits that a device still lacked. Handshakes took 38 and 18% of the nodes' CPU. |

Those violations were not traced. Starvation is the likely cause, but 0.5.0 was not run under the same.

## What it deleted

The rule that helpers wait for 192 calls or a late turn went. Commit c60a9354 also deleted `devices/demand.rs`.
