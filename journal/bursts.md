# Where a burst's seconds went

## The problem

In a group of 2,000 with 510 online, 300 changes took 3.5 s against a target of 2, and onboarding 2,000 took 11.7 s against 10.
We blamed the 80 ms that each member spent on the commit, but had never timed the steps. [timeline.patch](bursts/timeline.patch)
logs each one, and [timeline.py](bursts/timeline.py) prints them.

The first timeline, on 16 busy processors, showed three things:

- A proposal of 43 changes was 1 MB, and took up to 0.45 s to reach the last relay over links that lose packets.
- The committer got its own epoch 0.9 s after its relay released it, behind the other members. The relays took that for a stall, and
  replaced it.
- An add of 2,000 sent its first intent after 5 s.

## What was changed

One core, 2,000 members, a blank tree: `cargo bench -p tessellate-group`. The earlier column is from a busier machine. Times that
nothing changed fell by a sixth to a half between the two, so read the first three rows with that in mind.

| | Before | After | How |
|---|---|---|---|
| A member follows a burst | 79 ms (44 at best) | 17 ms | Signatures in one batch, 500 instead of 700, and one copy of the tree fewer |
| A member follows one removal | 8 ms | 3.4 ms | The same |
| Building one removal | 105 ms | 73 ms | [One ephemeral key](blank-trees.md) |
| Its size, to every member | 165 KB | 69 KB | The same |
| A proposal of about 50 changes | 1,012 KB | 98 KB | Relays work out the Welcome's tree and roster themselves; the smaller path |

An add of 2,000 also spent 2.5 s between signing its intents and sending them, because the outbox hashed every queued record for each one added.

No device shares work with another in the lab. The memo of signatures is the simulator's alone.

**Those who wait get the epoch first.** A relay needs a while to write 140 KB to 400 sockets, so the committer and the authors of the
epoch's intents get a copy ahead of the broadcast.

**A batch is not a verdict.** Batches and single checks disagree about crafted signatures, in both directions. So relays check singly, and a member
takes a batch's word only if it also reaches the roster that the header names. That left one hole: a second reset in a row has the
same roster whether or not it uses a bad package, so resets are checked singly. Thinking this through also showed an old bug. A key with a
part of small order passes singly and can fail a batch, and joining had no second try, so one member could have kept everyone else out.

## Whole runs

`workloads/burst.toml` with its quiet stretches shortened, alone on 32 vCPUs. Each figure is one burst's slowest change, in seconds.
No run had a violation or was void. Rows marked * left out the teams that take no part in a burst.

| Online | Build | Burst | Committer killed | Epochs a burst |
|---|---|---|---|---|
| 510 | Release 0.1.0 | 3.5 | 4.2 | 2 |
| 510* | Lighter epochs | 1.8, 2.4 | 3.1, 3.1 | 3 |
| 510* | Also authors first | **1.6, 1.9** | | 3 |
| 2,000*, all at one priority | Lighter epochs | 5.7 | 4.9 | 4 |
| 2,000, readers at niceness 19 | Lighter epochs | 2.9, 2.9, 3.0 | 3.1, 3.3, 3.4 | 3 |
| 2,000*, readers in the idle class | Also authors first | **1.9, 2.1, 2.2, 2.2, 2.3, 2.5** | | 3 |

The rows with authors first also use curve25519-dalek's AVX-512 code, which took a join from 43 ms to 37. In the last row a device
received 330 to 390 KB, and the last newcomer was a member 2.1 to 2.7 s after its add was asked.

In six runs with all teams, onboarding 2,000 was committed after 3.4 to 3.8 s, and the last had joined at 8.5, 9.4, 9.5, 9.6, 10.4 and 10.7 s. Nearly all of
the gap is 2,000 joins sharing the machine. A lone change took at most 0.69 s, and revoking from 300 groups 1.5 to 1.8 s.

The lab, not the protocol, sets these figures. An epoch takes about 0.5 s from building to release, so a change that just misses one should wait
about 1.2 s. But 2,000 members following even a small epoch keep all 32 processors busy for 0.9 s, at 12 ms each where one alone takes 3.4. About half
of that is mls-rs copying the tree twice, in memory that no cache holds. Meanwhile every message of the committer's waits in the same queue. That is why
readers now yield: they do all their work, and the last has followed the burst after 5 or 6 s.

For comparison, [one change a commit](batching-commits.md) takes 32 s for 99 changes under one committer. [With duelling proposers](one-committer.md), none of
300 commits in 2 s, and at best 155 in 120 s.

## Gathering intents, which lost

Each epoch costs every member 69 KB and two copies of the tree, so fewer should be better. In [gathering.patch](bursts/gathering.patch) the committer
of a large group waits for a lull of 100 ms in the intents, for 300 ms at most.

| | Slowest change, 2,000 online | 510 online | Epochs | KB a device, 510 online |
|---|---|---|---|---|
| At once | 1.9 to 2.5 s, six bursts | 1.6 and 1.9 s | 3 | 287 |
| Gathering | 1.9 to 2.5 s, three bursts | 1.9 to 2.3 s, four bursts | 2 or 3 | 257 |

It saves a tenth of the bytes and gains no time, even where processors are the limit. On real devices it would only delay removals.

## Not built, or no use

| Idea | Why not |
|---|---|
| Report an outcome before processing the commit | It saves a real device 17 ms at most, and the app's next call must see the new epoch anyway. |
| Tell the committer before the epoch is released | It would save 0.17 s an epoch, but no device may hear of a removal before every relay that answers enforces it. |
| Choose the best-placed committer | From proposal to release took 0.34 s from Washington and 0.38 s from Sydney, since release waits for all five. |
| Skip the tree's signatures on joining | They are over half of a join, but RFC 9420 requires them. |
| Huge pages for the lab's heap | Joins alone were 13% quicker. A burst was not. |
