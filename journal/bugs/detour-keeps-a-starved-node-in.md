# The rule on detours kept starved nodes from stepping back

**Found by** CI at 5bc2af78. It was never released.

**How it showed.** Relays restart in turn beside three starved ones, and one loses its disk. The median of 25 runs' longest stall rose to 3 s and more.

**Cause.** Since 61a2b7e1 a node is slow only if its average strain exceeds [the way round](../coming-home.md) by its nearest ready peer. That weighs what its own devices wait, but the same step is the usual way to the last rung, on which a node stops taking batches.
In a trace of seed 1, the first starved node to step back raised its neighbour's way round from 92 to 160 ms. The neighbour stayed spared, with one editor, while its wait grew to 733 ms. It was restarted in that state, and an editor waited for 4 s or more.

We took the ladder's new rules back one at a time. The table counts the runs of 25 with a stall of 3 s or more, and gives the median.

| Taken back | Founded in one epoch | In two |
|---|---|---|
| Nothing (5dfc6075) | 13, 3.2 s | 12, 2.6 s |
| Waiting requests count against a node's room | 13, 3.2 s | 12, 2.6 s |
| A device looks for home on first use | 13, 3.2 s | 12, 2.6 s |
| Viewers leave by board, and not from a prompt node | 12, 2.8 s | 10, 2.4 s |
| Shorter absences, and a hold only after viewers have left | 13, 3.6 s | 15, 3.4 s |
| A growing backlog counts at once | 14, 3.2 s | 12, 2.8 s |
| The way round | 3, 1.8 s | 3, 2.0 s |
| All of these but the first use | 4, 1.6 s | 4, 2.0 s |

We had also suspected the end of bridging for late nodes, the scheduling of large epochs and `Trouble::Denied`. We did not switch those, since the way round alone restores the median.

| Instead of the average, the way round is compared with | Founded in one epoch | In two |
|---|---|---|
| The wait of the last tick | 5, 2.2 s | 6, 2.2 s |
| **The wait of the last second** | **3, 2.0 s** | **4, 1.8 s** |

**Fix.** At a node with up to 32 devices at work, the wait of the last second is enough. Such a node cannot keep up with its peers' batches, and every editor waits once a majority needs it.
Nodes with more devices keep the average, since a fit would otherwise send many on a detour, and the calm day was measured with that rule.

We first ignored the way round at such nodes. That sends devices on detours that are longer than their wait. It also failed `a_starved_node_signs_no_receipt_that_covers_nothing` in two epochs, whose meter of partial receipts then never fired.

**Still open.** A starved node with more devices steps back later than it did before the rule. We have not measured what that costs in such restarts.

**Tests.** The two that take the median in `crates/sim/tests/edits/starved_majorities.rs`. Single runs still stall for up to 8 s, which is a known issue.
