# A node that could save nothing said that it was ready

**Found by** a model tester of 0.5.0.

**How it showed.** With the other four relays down, or with a full disk, `/ready` was 200 and `status` said "ready". A rollout would have gone on past a node that its upgrade had cut off.

**Cause.** The one probe meant only that the node's disk was fit to vote.

**Fix.** There are two probes. Making the one probe strict would have been worse than the bug: in a partition a balancer would drop every node of the lone relay, which must still pass edits on.
So balancers route by `/alive`. `/ready` also needs room on the disk, and two voting peers for each shard. It does not need all four, or one relay's outage would stop every other operator's rollouts for good.
`status --wait` remains the stricter question of whether a restart is safe. The metric `tessellate_can_vote` has the old meaning of `tessellate_ready`.

**Test.** `a_node_without_a_majority_is_alive_and_not_ready`.
