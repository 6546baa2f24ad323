# Ten thousand seats

## The problem

A group had room for 5,000 seats. Once every user's recovery key has one, a company of 2,000 with two devices each needs 6,000. Three costs grew faster than the group.

| Cost | Cause | Now |
|---|---|---|
| A relay wrote 2.9 MB for each epoch of a large group. | It stored its roster and its view of the tree whole. | It stores a base and the bytes that differ. In a unit test that is under a seventeenth. |
| A join after growth took 0.7 s at 2,000 seats and 5.2 s at 4,090. | mls-rs checks a parent's hash once for each leaf below it, and each check grows with the square of the unmerged leaves. | A commit replaces the keys above its committer before they have too many. |
| A writer copies the tree at each epoch. | mls-rs clones it twice in each commit, inside its own state machine. | Unchanged. |

The limit is 10,000 under version 6 of the rules. A seat is also refused once a Welcome would pass 7 MiB, since that must fit a frame.

| One run of the group's benchmark, on a shared machine | Before | After |
|---|---|---|
| A join at 2,000 seats, after growth from 1,030 | 749 ms | 45 ms |
| A join at 4,090 seats, after growth from 2,060 | 5,246 ms | 122 ms |
| A Welcome at 10,000 seats | 5.4 MB | 4.2 MB |

At 10,000 seats a member spends 19 to 32 ms on an epoch, and a relay 26 to 32. A removal from a blank tree has 821 kB, and takes 490 ms to propose.

With 2,000 members, 510 of them online and no snapshots, the slowest of 300 changes in a second took 3.3 s, and 4.1 s with a silent committer. That is one valid run, and the targets are 2 and 3 s.

## Options

| For relays | Verdict |
|---|---|
| Store the state now and then, and replay epochs after a restart | A restart would check every one of them again, for every group at once. |
| Store the tree node by node | The state's encoding belongs to mls-rs. |
| A difference of bytes | Built. It knows nothing of the format. Release 0.7 cannot read it, so it needs the feature `teams`. |

Updating a writer's tree in place needs a patch to mls-rs, or a follower of our own. [Slices](viewers-follow-slices.md) would give most members the latter.

## Filling the tree

Members rotate early to fill a tree that has no inner keys, and each such rotation costs every member an epoch. They did so for every gap of 32 seats.
With recovery keys seated, a team of 2,000 had a 99th percentile of 600 to 900 ms for edits before anyone asked for a change, probably for that reason. A gap must now also be a tenth of the group. Removals are larger for it: 6.5 to 11.7 kB among 300 simulated users with 600 seats, over four seeds. The effect under load has yet to be measured.

## What is still open

- Unmerged leaves gather at nodes that are above no committer, in a group that grows by links alone, and under version 5. A join there stays slow until members have filled the tree.
- A writer still [encodes and hashes the whole roster](following-an-epoch.md) at each epoch.
