# What a group costs to make and to change

## The problem

The peak needs 1.5 million real groups, and making them took longer than anything else in a run.

Figures are from five nodes on 8 shared CPUs with the five regions' delays, teams of 2 to 6, a release build without
LTO, and `perf` sampling. Relay CPU is summed over the five relays. Runs differ by about 10%.

## Making a group

Each group was created, its members were added, and it got one edit. Users' set-up is included, at one for two groups.

| | Create, then add | Members in epoch 0 |
|---|---|---|
| Relay CPU | 21.3 ms | 11.0 ms |
| Main threads | 10.5 ms | 3.9 ms |
| Job threads | 9.5 ms | 6.6 ms |
| Devices | 9.4 ms | 6.7 ms |
| Round trips between relays | 3 | 1 |

Signatures were a third of the main thread and three quarters of the jobs. We set out to remove those checked twice, and
found few: an intent on admission and again in the pool, and votes after the third. Both are gone, and together were about
3% of the total. The rest was the second epoch itself: an intent for each user, phase 1, and another round of votes.

The group rules had always allowed adds in epoch 0, for the creator's own devices. So `create_group_with` changes no rule
and no stored format. It must wait for the members' keys, since the group's id is the hash of epoch 0. Invitations go out
after the certificate: sent earlier, each newcomer is denied once and makes its relay ask the other four.

What is left is 18 signatures at each relay for a group of four, of which 12 are key packages and their credentials.

## A routine change

At 200 changes a second and no edits, a change costs 15 ms: 11 on main threads, 3.5 in jobs. Signatures are 2.6 ms of the
main threads' share. Most of the rest is packets, wake-ups and syncs, which a busy node shares with edits.

## What did not pay

**Tables of the relays' keys** (`tables-of-relay-keys.patch`). Votes, promises, marks and receipts are signed by five keys, so
a table of each key's multiples replaces 253 doublings with 64 additions.

| | Library | Tables |
|---|---|---|
| One check in a loop, against dalek | 80 µs | 22 µs |
| Samples in relays' signatures on main threads, against aws-lc | 1,247 | 1,165 |
| The same on devices | 976 | 782 |

The loop keeps its tables in cache, and we suppose that a node, which touches 3.9 MB of them at random, does not. We did
not try it with LTO. Even the loop's gain would be 6% of a change, for a verifier of our own. dalek's own tables took 45 µs.

Judged on paper:

| Idea | Why not |
|---|---|
| Verify a value's signatures in one batch | A batch passes crafted signatures that members refuse alone, so a committer could have an epoch certified that nobody can enter. |
| Remember verified credentials at a node | A team's groups are spread over the shards, so with many nodes it seldom hits. |
| Check promises on a job thread | It saves 1.4 ms of main threads a change. But a group has one job, which a liar could then fill with unjustified proposals. |
| Let the last certificate stand in for the round marks | Relays may hold certificates of different ballots for one epoch, so marks are still needed. |

## Idle groups

A group of four is 12 rows of 12.2 KB at each relay, so 1.5 million take about 18 GB.

`cargo bench -p tessellate-lab --bench idle` gives one node an index of 1.5 million groups. With the files in the page cache
it was ready 0.21 s after starting, and held 104 MiB. It sent its peers 2.8 KB/s, against 2.4 KB/s with one group.
