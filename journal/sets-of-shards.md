# Sets of shards

## The problem

A node owned one range. Adding a node halved the largest owner, and only `rebalance` made the owners even again, by shifting every border. From 32 nodes to 33 that moved 48% of the shards, where 124 of 4,096, or 3%, would do. A busy shard could not leave its neighbours.

## The type

`Shards` is a sorted list of ranges. A bitmap would make every operation trivial, but takes 512 bytes in each heartbeat, announcement and row, where the usual set has one range.

A range was in signed maps, in signed announcements and in five kinds of row. The options were a second field beside each range, a migration with a second form of each signature, or one encoding that is the old one whenever the set is one range. The last needs no migration at all: a start of 4,097, which no range had, says that a list follows. In TOML and JSON one range is still `{ start, end }`, and several are a string.

Three things needed more than a change of type:

- **Recovery** asks for pages of groups in order of id. Ending each page with its range would have cost a node with 64 ranges 64 round trips across the world. A page now spans the gaps between the asker's shards, which the answerer knows from its announcement.
- **Announcements** were bounded by their number. With sets a liar could have made each 8 KB, and every report carries them all. They are now also bounded by their ranges. An honest node's old announcement may be covered by several later ones and by no single one, so those are dropped when room runs out. They are not dropped sooner, because one is also how a restored disk learns that it is old.
- **`Restart`** first named exactly the shards that a session had used. For a user in 2,000 groups that is about 1,000 ranges, rebuilt at each request. It names the owner's shards within the session's span instead, as it did. The exact form also failed `editors_of_a_group_that_was_founded_in_two_epochs_carry_on_through_such_restarts`, which is what made us look. That was no regression: of 60 seeds, 21 passed its 3 s with exact sets and 20 with spans, and the test takes the median of three. Any change of timing fails it about one time in four, until the stall behind it is fixed.

The owner of a shard is a table of 8 KB for each relay, filled at the first lookup. The list of nodes drops it whenever it is borrowed for writing, so it cannot go stale.

## Placement

Each command works out how many shards every owner is due. Those above give up their highest, and those below first take what continues their own ranges. So each command moves exactly the least, and draining the newest node undoes adding it.

Rendezvous hashing, which we did not build, would not depend on a relay's history. But it balances only on average, gives each node as many ranges as shards, and depends on the nodes' numbers, which differ once an operator has replaced one. Ties here are broken by a node's lowest shard, so relays that make the same changes stay aligned whatever their numbers.

## What it costs

A new owner takes a little from every other. Until the other relays have grown too, it is therefore a peer of all their nodes, with a heartbeat for each and an open batch for each set of them. Any placement that is both even and least has that property. Relays that reach one size by different histories stay unaligned.

## What it deleted

The rule that a node owns one range went, and with it the halving of the largest owner and the shifting of every border. The old encoding stays, as that of a set with one range.
