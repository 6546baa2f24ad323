# Commit size in a blank tree

## Problem

A path is encrypted once for each filled node beside it. Only a committer's own path gets filled, so when one device
adds 2,000 others and goes on committing, each removal carries 2,000 ciphertexts: 165 KB to every member, and 105 ms to build.
Batching under one committer, which stops duels, is what keeps the tree blank.

## What was done

**No path unless a leaf is removed or updated.** A lone add is 1.1 KB at any size. MLS forces a path on a commit with no
proposals, which would have given every title, role and refusal one; a no-op local proposal avoids that.

**Nothing is sent twice.** Key packages are in the intents only, and the Welcome goes to newcomers only.

**Devices commit their own updates.** `Member::path_recipients` tells a device how much its commit would help. With 2,000
members and devices taken at random:

| Own updates committed | 0 | 1 | 2 | 4 | 8 | 16 | 32 | 64 |
|---|---|---|---|---|---|---|---|---|
| Those commits together, KB | 0 | 165 | 246 | 356 | 484 | 690 | 864 | 1,075 |
| The next removal, KB | 165 | 154 | 105 | 89 | 32 | 20 | 13 | 8 |

Eight repairs cost as much as they save on the next four removals. Each removal blanks its path again, so the gain does
not last through a burst: by argument, 200 scattered removals and updates blank most nodes that cover 16 leaves or more.
Scheduled rotation pays for the repair anyway, provided that the rotating device is the committer.

## What remains

A burst in a large group still costs about 165 KB an epoch for each member. Neither of these was built:

| Option | Expected | Why not |
|---|---|---|
| One ephemeral key for all recipients | 49 bytes each instead of 82 | Departs from HPKE for a gain of 40%. |
| Detach the ciphertexts under a Merkle root, and send each member its own | About 2 KB a member in any tree | Relays would send each member a different message instead of one broadcast. This is the real fix if bursts turn out to be limited by bandwidth. |

## Time

At 2,000 members, following an epoch with one change takes 5–8 ms, largely mls-rs copying the tree. Comparing access for
only the seats that an epoch touches took it down from 9–11 ms, on a noisy machine.

Joining first measured 14 ms, which was wrong: a cache of verified signatures survived between the benchmark's repeats.
Joins now bypass that cache and check the tree's signatures in one batch, in 51 ms. Skipping them because relays have
checked the tree was rejected, since removal must hold against colluding relays.
