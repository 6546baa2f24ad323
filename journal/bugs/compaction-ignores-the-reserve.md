# Compaction filled a nearly full node's disk

**Found by** a model reviewer of 0.8.0, by reading lsm-tree.

**How it showed.** We ran the store alone on a tmpfs of 160 MiB, with a sixteenth of every default size, and wrote rows while the reserve was free, as a node does. One run of each:

| | Rows taken | Three starts in a row |
|---|---|---|
| Before | 987,000 | Each fails in compaction, with no space left |
| After | 701,000 | Each runs, with 57 MiB free |

**Cause.** A node turned records away at 256 MiB free. But one merge writes up to 800 MiB before it frees anything, and no step looked at the disk. A full disk stops the node, and compaction begins again at each start.

**Fix.** A step waits until the disk has room for the most that it could write. The node counts that room as used, beyond half of its reserve, so that its own records do not take it. A rewrite at 200 runs that has no room now fails with that reason before it writes.

The library does not export the types that a strategy of our own would need. So the bound comes from the levels' sizes, and is often well above what the step then writes.

**Cost.** A node with a large index turns records away about 700 MiB sooner. While a step waits, runs pile up and reads get slower. At 200 runs the step is tried anyway, since no flush could follow.

**Test.** `compaction_waits_for_room_while_flushes_go_on_and_says_how_much_it_needs`.
