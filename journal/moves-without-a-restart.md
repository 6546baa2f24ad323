# Moves without a restart

## The problem

A node whose shards changed restarted. That dropped its devices, and a node that had gained anything then lagged for all its shards, as if its disk were lost. `add-node` also took shards from their owner before the new node could even be set up, since `init-node` needs the map.

## Changing shards in a running node

Reopening the owner in place would have been safe and short, but it is a restart for all but the sockets. Instead, the moved shards alone get what a restart gave them. Going through what a restart did by accident found these:

| A restart | Now |
|---|---|
| Forgot batches in flight | A keeper passes on no receipts for them, and signs for no parked entry. Its heir may have copied its pledges already. |
| Began a fresh log | Only if a shard returns in which the present log may have been written. A log for each step would have given a busy board dozens. |
| Asked peers for each group's epoch, and bore no witness | Only for the gained shards. |
| Forgot keepers | A keeper that offered the same shards a second time would have counted as copied. |
| Gave the keeper a head start | The map names the keeper, and the heir awaits it until it counts as silent. |
| Read unfinished trims, fences and revocations | They are read again for shards that come back unerased. |

Two costs would have come with every step. A peer whose shared shards grew was listed in full, which makes a long move quadratic. It now keeps its place in the feed and lists only the new shards. And a batch with one entry for a moved shard was ignored whole, so the other entries lost a receipt until their origin had the map.

An heir still begins a new life for all its shards, and so compares the fingerprints of all its groups at each step. A life for each shard would avoid that, but changes what votes list, and the promises on votes were to stay as they are.

## Who takes the steps

| Option | Why not |
|---|---|
| The command signs a map for each step, and waits | It must run for hours, and reach the nodes. `add-node` must return before the new node exists. |
| One map, and the heir takes its shards up gradually | Peers send a shard's batches and votes to whoever the map names, so the keeper could not go on serving. |
| Nodes sign whatever step suits them | Two nodes, or a node and the operator, could sign different maps as one version. |

The map carries a plan, from which each further version follows by a fixed rule. Any node that signs a version signs the same bytes, and the operator's next map is numbered after the last step, so the operator's file may stay as it was. A node may skip versions, which tenures already allowed for. That is how the pace follows the data although steps are fixed: up to 256 shards at once while they are nearly empty, and 16 otherwise.

A map that is signed before the plan has ended makes the rest move at once. That is also the way out when a node of the plan has died. `drain-node` and `replace-node` with `--unchecked` make no plan, since the node may be gone.

## Devices

The gateway cloned and encoded the whole charter for every session in one turn. Each message is now encoded once, and a device with the right keys gets only the maps that it lacks. Open sessions get them at 256 KiB a tick, and not for the steps of a plan. New keys and features still go to all at once, because receipts depend on them.

A session is restarted only if it has used a moved shard: once to another relay's owner, and once back to the heir. Gateways open those links ahead of the step. A device still counts these restarts against its relay, and leaves after five in a run.

## Measured

The target, 20 ms more at seen p99 under `workday`, is not shown. All three runs were debug builds on a machine with a load of 110 to 220, and the lab called them void.

| Run | Move | Seen p99 before, during | Reported at the end |
|---|---|---|---|
| A tenth of `workday`, adding a third node | 224 shards in 60 s | 10 s, 30 s | 100 violations, 75 of them of progress |
| A fiftieth, draining one of three | 1,366 shards in 18 s | 1,466 ms, 1,442 ms | Three devices of the group of 300 were still behind |
| The same, as the load fell | 1,366 shards in 15 s | 1,958 ms, 1,081 ms | Nothing about any device |

The lab also counts a drained node's exit as a violation. The others are not traced. Two runs with no move, under yet more load, had violations too.

In the simulator, 150 fresh seeds of each of the three kinds of `moving_seeds` passed.

## Under faults

A model tester recorded about 55 full devices on real processes, with large edits, attachments, versions, restores and removals, and checked the record once all had come to rest.
Ten runs of about two minutes had moves, at up to five relays at once. Givers and heirs were killed, paused or wiped, shards were sent straight back, relays were partitioned, and all nodes rebooted half-way.
No saved edit was lost, no history forked, all final boards agreed, and every plan ended. One removed device read a later edit while its relay and the sender's were cut off together, which the guarantees do not cover.
The long waits in those runs also came [with no move](bugs/snapshot-loaded-twice-makes-orphans.md).

The lab's reports above cannot show whether its devices would have caught up. In the first, saving took 17 s before the move began. In the second, the longest catch-up, of 89 s, began before the move.

That drain was played once more as the machine grew quiet, with a new seed, 866 devices, and up to 120 s instead of 30 to come to rest. The run was not void, and reported nothing about any device.
The move took 10 s. Seen p99 was 235 ms in the 25 s before it and 210 ms in the 25 s that held it, and saved p99 was 226 and 257 ms. That is one run of a debug build.

## What it deleted

The restart at a change of shards went, and with it an heir's lag for the shards that it already had. Commit 560a0d0f took out 192 lines of source and added 918. No file went.
