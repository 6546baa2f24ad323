# Gathering the votes of shards that move too fast

## Problem

An heir trusted only the last owner's votes. After two maps in quick succession that owner had none, so the relay counted as having lost its disk while every vote was on one of its disks.
With three such relays a group stopped for good, in 6 of 6 runs by a model tester. The simulator's search stopped at its very first sequence.

## Options

Only the last was built.

| Option | Outcome |
|---|---|
| Sign no map during a move. | The commands now do that, but `--unchecked` has to exist for nodes that are gone. |
| Keep the keeper's claim when shards come back. | It is wrong if the node in between has voted, and does nothing for a third node. |
| Ask three peers whether another node has announced itself. | The asker's own new announcement can supersede that one before they answer. A node that wakes also announces itself without ever voting. |
| Have the node in between say that it never voted. | It may have voted in some groups, and may have signed receipts. One that slept through the maps does not know that it was the owner. |
| Follow the tenures back to a disk that was whole, and merge every disk since. | It needs no knowledge of who voted. Any node's sight of a map or a plan names the owners. |

It runs only after a recovery has stalled, so ordinary moves are as before. The shards count as filled only once the records of all those keepers are here too.
An empty disk speaks only for tenures after the first map that it learns, since it may have been started with an old file. It speaks for all once three relays know of no earlier life of its node.

## A wrong guess

The first version forked a group in the last of the 48 sequences. A group kept one report for each relay, and one flag for "the keeper's report is merged", which was enough while a shard had one keeper.
With two, one keeper's report passed for both. Each report now names its node. The search found this only because its groups hold a change that is chosen and unseen.
