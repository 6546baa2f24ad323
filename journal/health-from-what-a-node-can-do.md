# Health comes from what a node can do

## Problem

Model testers showed two opposite faults. A node with 0 of its 49 objects said within a second that it had caught up, and five operators who believed that lost an attachment.
And one object that one relay had lost kept the other four from ever catching up. Making the first stricter makes the second worse, unless the questions are kept apart.

## Options

They were reasoned through, and only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What does a node tell peers of its bucket? | The same as its operator. One failed bucket would then stop every other operator's upgrades. | It is not level while it refills, which ends by itself. A failed bucket is a flag of its own, which holds up restarts only once two relays have it. |
| May a node with a failed bucket restart? | No, as before any restart. But a new `url` takes one. | Yes. The command then waits for the refill. |
| When is an object given up? | Once no peer has supplied it. A slow bucket gives the same empty answer, and the operator would delete the last copy. | Only if all four peers say that they never had its records, so that it was not saved. |
| How does a peer's claim end that it cannot supply? | The peer withdraws it. An heir would release its keeper during a passing outage, and five such moves lose the blob. A new answer would also miss release 0.6 and buckets that hang. | The asker counts 10 s of empty answers. It excuses only a sole claimant, and never its keeper. |
| How does a stuck disk show? | In the heartbeat's `can_vote`. Turns and silences in consensus go by that, and one stalled shard would count against all of a node's others. | In a new field, which only status and moves read. Peers of release 0.6 see it as not being level. |

## What is left

A node learns that objects have vanished only from a read, a restart or the inventory every six hours. An object that all five relays have lost keeps `status --wait` failing until it is put back or its attachment is erased.
