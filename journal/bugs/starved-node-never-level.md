# A starved node was never level while boards were in use

**Found by** the [rig](../rig-beside-other-work.md) with `--trim --seed 301` and `--seed 1`, at 1cdb592.

**How it showed.** Nodes on the starved spare had not caught up in three minutes, after a restart of their peers or after their relay grew. `operator status --wait 60` failed at them and at the peers that waited for them.
In the simulator a node with 0.2% of a processor was not level after a minute while 30 boards got an edit a second.

**Cause.** There were two.

1. Being level needed the health report to say "caught up". A starved node takes no batches on purpose, and reports that it has not caught up so that nobody sends it work. In the script it lagged by 12 s at most, like any healthy node.
2. A node has caught up with a peer only at a moment when it has no pull left from it. A slow node asked for the next list before it had pulled the last, so boards in use refilled its backlog.
   With 200 boards and 0.07% of a processor, its lag grew to 77 s, although it could pull everything in about 10 s.

**What failed.** We first suspected only the second cause. Treating it changed none of eight runs, since the first hid the gain. Printing each node's lag beside `is_level` showed the first at once.

**Fix.** A node that takes no batches is level when it has all that each peer held when it fell behind, and 30 s ago. A pause, a cut or a stuck disk counts as falling behind anew.
A node whose work waits asks for no new list until it has pulled the last, or for a minute. The lag in the case above is then 16 s at most.

**Cost.** A level node may lack the last 30 s of records if it is starved. That is safe for restarts and moves, since the node that was restarted or moved must itself get level with all four peers.
One topic that a starved node cannot get from a peer delays that peer's other topics by up to a minute, unless a device asks for them.

**Tests.** `crates/sim/tests/edits/level.rs` has one for each cause, and two that show that the claim is not made falsely.
