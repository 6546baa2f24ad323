# A relay that rotated its key stayed out for two seconds more

**Found by** the [audit](../audit.md) of 0.4.0, in which editors stalled for 3.3 s.

**Cause.** Peers refuse a node's trunks once they hear that its key is retired. The node still ran for two seconds or more, to pass the amendment on and to send its devices away a thousand at a time. Nothing that it took in that time could be saved.

**Fix.** A node that has the new key starts over at once. The wait had lost its purpose when [handshakes began to carry the amendments](operating-rotation-never-spreads.md). A replaced operator's node still waits, since it will not be back to tell anyone.

**Test.** `a_node_does_not_linger_with_a_retired_key`.

## Measurements

The lab played 60 teams over the five regions' delays while four relays rotated in turn, on a machine that was busy with other work. The first column is a release build, and the second a debug one.

| | 56be720 | With the fix |
|---|---|---|
| A peer's trunk to the relay is down | 2.5 s | 0.85 s |
| Longest stall at each rotation, with 600 edits a second and two nodes to a relay | 1.0 to 1.5 s | 0.9 to 1.7 s |
| The same with 2,000 edits a second and one node, all relays on two cores | 1.0 to 1.4 s | 1.0 to 1.7 s |

So the 3.3 s did not show again even before the fix, and its cause on the audit's starved machines is not proved. The stall that is left is the devices' move to another relay, as at any restart.
Changing the key without a restart would spare them that, but the trunks' new handshakes and the gateways' new links would take most of that time too. It was not built.

**Cost.** A node's devices all leave together, as they do when its shards change.
