# Fencing a group with 10,000 boards

**The problem.** A relay signs a fence, which is its heads of a board, at the moment that it learns of a removal. With one board for each group that is one signature.
With 10,000 it would be 10,000 signatures and reads in one turn at each relay, and 50,000 records that every relay stores, for each dismissal. Other teams on that node would wait for all of it.

## Options

Only the last was built. The figures for the first are those of the last when the leaver has written on every board.

| Option | Why not |
|---|---|
| Fence every board at once | 52 MB of batches between the relays, and a turn with 10,000 signatures. Each board would also grow by five records for every dismissal in the company's life. |
| One fence for the group, over a Merkle root of all its boards' heads | One signature, but still 10,000 reads at once, or a tree that every edit updates. A relay would have to keep each removal's tree for ever to prove a board's heads later, which is a second store with its own repair. |
| Fence a board only when it is next used | An idle board's fences exist only as a promise on each disk. After four disks have been replaced in turn, a saved edit has one. |
| Fence the leaver's boards when they are next used, and sweep the rest | Chosen |

A late fence is as good as a prompt one if the heads have not moved meanwhile. So one function runs before a log grows or skips, and before a witness or a subscriber is given the heads.
It compares the removal that the board was last checked for with the group's last, which costs an edit one comparison. A first board skips it, since old stores do not say who wrote there.

## What a removal costs

These are from the simulator, with five relays, in `a_removal_among_10000_boards_costs_only_as_many_fences_as_the_leaver_has_boards`. Times are virtual and count from the admin's call.

| Boards | The leaver's | In force after | Swept after | Fences at each relay | Batches between all relays |
|---|---|---|---|---|---|
| 100 | 100 | 473 ms | 0.57 s | 100 | 520 KB |
| 10,000 | 100 | 463 ms | 0.96 s | 100 | 520 KB |
| 10,000 | 10,000 | 469 ms | 3.7 s | 10,000 | 52 MB |

The sweep writes nothing for a board that the leaver never edited, so it needs no stored place: after a restart it begins again. A further removal does not restart it, or a company that dismisses someone every second would never reach its last board.
It signs at most 32 fences in a step, every 10 ms. We first priced a fence at two messages, which made 16 in a step and missed our own test's 5 s.
At first a step served one group, and each pass ended the feed's era. Reading that again, we saw a ceiling of 100 removals a second, each of which would have listed every busy topic anew. Groups now share a step, and the era ends early only if a peer waits for it.

## What the first plan lacked

- **Two losses within one sweep.** The plan named the earliest epoch in which an author lost the right. Relays store only each device's last. A writer who is made a viewer, an editor and then removed would have had no fence for the first of those.
  The group now keeps its removals until a sweep has covered them, and a board gets a fence for the first and one for the last. Readers need the second only to stop waiting for that relay.
- **Repair during the sweep.** The plan fenced a board before its heads were shown to anyone, peers included. The code that answers peers may not append, and a peer with a recent mark is not shown idle boards at all.
  A refilled node would have said that it was repaired, the next operator would have wiped a disk, and the owed fences would have gone one by one. A feed now calls itself complete only up to the start of the oldest sweep.
- **Moves needed less than planned.** We meant to hand over each board's authors and its checked removal. An heir learns the authors from the records that it pulls, and it already fenced a keeper's heads for any removal after the keeper's epoch.
  So a keeper only names an earlier epoch for a board that owes a fence, and there is no new kind of note.

## Shared limits

| What was per topic | With 10,000 boards | Now |
|---|---|---|
| Up to 256 KiB uncounted while cached, and 16 KiB forgotten at eviction | A group of small boards never fills | Further boards share one step with the group's blobs |
| The rate of records | 10,000 times the limit | One budget for all boards |
| A snapshot is asked of the board's listeners | A closed board has none | The group's listeners are asked too. A table names the boards with a proposal, so a member that comes online costs at most four looks. |
| A full group asks for a snapshot of the board that is written to | An attachment that was removed from a closed board is never freed | It also goes round its closed boards, one a second, and stops while four proposals wait |

## What the tests showed

Three of twenty planted bugs got past our first tests. A subscription has every relay fence, which hid a witness that did not. A review publishes a pledge in the end, which hid one that was late.
No seed noticed two boards with one name in shorthand. Each now has a script that looks at the messages or records themselves.

`workloads/companies.toml` was played once, with debug builds, on a machine whose load was 50 to 140. It broke no guarantee, and the run was void, since its generator was over 0.8 s late. So we do not know yet what a company's changes cost other teams.
With one company and no faults, in another void run, a hire took 5.1 s at the median to list the boards and read one. We suspect the add's wait for renewals of the busy boards, and have not measured that apart.

The company's devices are all full. With light ones the lab reported saved edits as missing at a light newcomer, also in groups of one board. We think that it skips the renewal which a full admin makes for it.
