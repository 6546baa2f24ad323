# A starved node does not get level with a restarted peer while boards are in use

**Open.** The [rig](../rig-beside-other-work.md) found it with `--trim --seed 301`, at 1cdb592.

**How it showed.** After the last fault, two nodes on the starved spare had not caught up with their restarted peers in three minutes. `operator status --wait 60` failed at them and at the peers that waited for them.
An earlier run had stopped in the same way after a drain. We had put that down to [a full list of snapshots](full-list-of-snapshots-never-catches-up.md), which may have been wrong.

In the simulator a node with 0.2% of a processor is not level after a minute while 30 boards get an edit a second, and is once they stop. With twice that share it is level at once.

**Cause.** It is not traced. A node counts as caught up with a peer only at a moment when it has no pull left from it, and we suspect that boards in use always leave one.

**What failed.** A node that repairs a lost disk stops listing until its backlog has run dry. Doing the same for a peer that has come back changed none of eight simulated runs.

**Test.** `a_starved_node_gets_level_with_a_restarted_peer_while_boards_are_in_use` is expected to fail.
