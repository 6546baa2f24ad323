# Cut from consensus.md

These reasons and details left [the page](../../docs/consensus.md), or were reworded there, when it was shortened for 0.8. They stand under their old headings, and are not kept up to date.

## From an intent to an epoch

If every majority has a disk that needs a second or more for a write, the committer keeps its turn for longer. Its relay tells it so, and it then stays there for 19 s.

So a voter whose epoch does not come, once its vote is on disk, takes a ballot under its relay's own key, which may propose only a value that the promises force.
Other relays promise such a ballot only once a member has made a proposal for that epoch, and no member's ballot has moved for 4 s.

## Who commits

The wait grows while committers keep failing, since load or a slow link is then the likely cause. It is not blamed while its ballot only waits for a fourth relay's disk.

A node with a backlog of validations prompts nobody new and refuses new groups, so intents gather into fewer commits.

## Checking new seats

If its copy lacks a record, or gives no answer for half a second, it goes by three other relays. Any relay that waits for it passes their assents on.

The check comes before the assent because one vote binds the next proposer, and a liar can claim a vote for any value that has four assents.

It trusts only an admin that has just
made the same lookup. An intent that revokes or removes a device rests on its author's not being revoked. That gives nobody a key, so the committer looks it up only if relays doubt it.

A group's first epoch has no assents, and gets a vote once three relays' copies agree and a fourth has no such revocation. Three will do if the other two are out of touch, or say nothing for 2 s.

A value that is proposed again after an earlier vote is not held back, since it may have been chosen already. A false seat in it is taken away afterwards.

Turning an intent away is a premise too, so a committer cannot refuse a good request.

## What each message proves

An upgraded disk may hold a vote without assents, for an epoch that is still undecided. Such a vote counts only if no vote with assents is reported, and not if all four other relays report none.
Of two such values under one ballot, a proposer takes the only one that could have three votes, or waits.

## Recovery

A node whose relay has a new key recovers too. Its peers then list an incarnation of that key, so a vote under the retired key no longer counts beside theirs.
Their votes also show that the group has left that key behind. Whoever holds such an epoch takes no later certificate, and no evidence of a fork, with two keys that it shows to be retired.
A relay takes no certificate with two retired keys from a device either, except for 90 days after four relays have rebooted together, since they may all have been restored. New lives also come from rotations and moves, so two peers that have no such doubt themselves dispel it.

A federation's first start counts as such a reboot,
because a restored image of an unused node looks just the same. Such a node answers nobody until it has heard three relays. It counts as lost if one of them knows an earlier life of it.

A node whose relay has a new key recovers too, and a vote under the retired key then no longer counts. Relays take no certificate with two retired keys from a device, except for 90 days after four have rebooted together, since they may all have been restored.

## Moving a shard

An heir gives no witness before step 3 has ended, unless its keeper is silent and three other relays have filled it in. Heirs that are still empty do not count among those three, and nor do nodes that are repairing after a reboot or the loss of a disk.
One that has only rebooted does count once the heir has copied all four other relays.

So the keeper must be the shards' last owner, and the heir must have heard from three relays of no later life of its own on another disk.
It keeps the votes of the shards that it already had.
A map lists each shard's *tenures*: since which map its owner has had it, and since which the owner before. So a node that has missed maps can tell which of its shards have been elsewhere.

A keeper passes on no further receipts for the shards, since its heir may already have copied its pledges. An heir begins a new life for all its shards, and goes on serving those that it had. Until it has the gained ones, gateways use another relay's owner for those alone.

Each *step* moves the next 16 shards and makes the next version of the map, so the plan alone decides what every version says, whichever node signs it. The operator's next map is numbered after the last step.
The node that gives up the shards signs a step once its last handover has ended, the heir has caught up, and three other relays can vote for the shards of both. While shards hold fewer than 64 topics together, it takes up to 16 steps at once.

For a removal that the keeper has not heard of, it raises the keeper's fence.

If shards move again before their handover has ended, no one keeper may have all their votes. Should that happen at three relays, they wait for a vouch and then gather them.

## Early proposals

If no epoch comes in 0.7 s, the committer proposes the same value with the promises that it has got. If those force another value, it takes a new ballot.

It waits for promises in a group of over 32 users, with over 6 KiB of intents, and during a lookup, since that wait gathers a burst into fewer epochs.

## When three relays are enough

A relay that waits for promises or assents asks its peers itself, so a liar cannot make an honest one look silent.

## Gathering

Recovery goes ahead only once three relays are intact or vouched for. Any other counts as lost, since a loss may leave no trace.

## Dropping old epochs

Whoever skips checks that the group's history of keys continues its own, and stops if it does not.
