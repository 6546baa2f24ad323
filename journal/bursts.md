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

**A batch is not a verdict.** (It is [now](one-rule-for-signatures.md), and this argument had a hole.) Batches and single checks disagree about crafted signatures, in both directions. So relays check singly, and a member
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

## Second pass: from 2.2 s

Release 0.2.0 still missed the limit. Three savings came first, and their separate figures were lost. An adder of 2,000 hashed every
waiting intent for each receipt, about a second in all. A joiner copied the tree once more to store it. A committer waited
for a sync that its proposal did not depend on.

Timelines on 32 quiet vCPUs then showed where a cycle of 0.6 to 0.8 s went:

| Step | Time | What was done |
|---|---|---|
| Building the commit | 0.11 to 0.32 s | Rehearsal |
| From built to the committer's own relay | 0.01 s, but often 0.1 to 0.4 | A defect of the lab |
| On to the farthest relay | 0.15 s, but up to 0.6 | Parity |
| Votes and release | 0.2 s | Nothing: it is distance |
| 510 devices follow, on 32 processors | 0.35 to 0.65 s | A flat roster |

**Rehearsal.** A removal in a blank tree needs a key agreement for nearly every member, and the commit's ephemeral key follows from
its nonce and not from its intents. So while the committer waits for votes, it makes a commit with the next nonce, throws it away and keeps
the agreements. Only the real commit leaves the device, and the nonce is then gone. Builds of 25 intents or more took a median of
0.15 s without it (24 builds) and 0.08 s with it (26). It costs a committer of a large group a second build for each epoch.

**Parity for proposals.** A proposal is 70 to 100 packets to each of four peers, so at 0.1% loss about a third lose one. A removal waits
for every relay, so that cost a round trip of up to 0.33 s. Large consensus frames now share [the live records' parity](trunks/README.md).
Without it 4 of 24 proposals took over 0.3 s to reach the last relay, the worst 0.60 s. With it 2 of 25 did, the worst 0.33 s.
The sample is small, and the commit's message has 5 of 26 from a miscount. In a test at 0.3% loss, 10 of 60 such frames needed a second try without it, and at most 2 may with it.

**A flat roster.** We had put a member's cost down to mls-rs, but a profile gave 21% to our own roster: two B-trees that each epoch copies,
encodes and drops, and that each removal scans. As sorted arrays, with the same encoding, they take about 5%. What is left is mls-rs (57%, most
of it copying and dropping the tree) and signatures (19%).

**The lab's links stood still.** A device's emulated link was polled by the device's own task. So a message that was written at once
left only at that task's next turn, behind hundreds of others' commits, and each arrival queued twice. The runtime also looked at its timers
once in 61 turns, so asks began late, and their wait is timed from when they were due. Other threads now carry a bursting team's links.
Devices still queue for processors, and do the same work. This changes the measure and not the product, so the table shows both.

### Whole runs

All of `workloads/burst.toml`, with all 2,000 online, alone on 32 vCPUs. Every run is listed, in seconds, and none was void or had a violation.

| Machine | Build | Burst (limit 2) | Committer killed (4) | 2,000 have joined (10) | Revoking (5) |
|---|---|---|---|---|---|
| A | Release 0.2.0 | 2.34, 2.80, 2.20 | 3.67, 3.59, 3.29 | 14.2, 12.1, 9.0 | 2.0, 1.7, 1.6 |
| A | Three savings, rehearsal and parity | 2.51, 2.13, 2.05 | 3.64, 3.29, 3.28 | 11.3, 8.4, 8.5 | 1.9, 1.3, 1.6 |
| B | Also the flat roster | 2.92, 2.29 | 3.87, 3.13 | 12.6, 10.0 | 2.3, 1.8 |
| B | Also the lab's links carried (9cee076) | **2.41, 2.26, 2.04, 2.07** | 3.59, 2.98, 3.46, 3.36 | **11.3, 10.7, 9.8, 10.1** | 1.8, 1.5, 1.6, 1.9 |

**The burst still misses its limit in every run, and onboarding meets its own only on a quick machine.** Both machines shared their hosts, and the first
figures of the first three rows come from their busiest minutes. B was also slow: opening a large board, which nothing here changed, took 238 ms against an earlier 149.
So rows from A and B cannot be compared. Side by side on one machine, the flat roster and [a cheaper batch](backfill-on-a-device.md) took a member's burst from 28 ms to 16
(medians of six) and left a join at about 45.

In the last row a burst took 3 or 4 epochs, a connected device received 165 to 219 KB in that phase (averaged over all teams; with the group alone, 385 to 490 KB in
earlier runs), and newcomers had saved an edit 2.4 to 3.0 s after their add was asked. In onboarding they had after 9.8 to 11.5 s, of which the commit took 2.9 to 3.8.

We expected the lab's mended links to bring the burst to about 1.7 s. They did close their gap, to 0.01 to 0.03 s. But the last epoch is released at 2.0 to 2.7 s
from the first ask, and its authors then wait up to 0.6 s more behind other devices. Processors remain the limit: 510 devices need about half a second of all 32
for each epoch. Real devices would not share them, but we have not shown that. The lab keeps a group in one process, and spreading one over machines is the next step.

## Against one change a commit

300 proposers within a second, over the five regions' delays. All are in virtual time, where computing is free.

| Design | Done in 2 s | The last outcome, from the first request |
|---|---|---|
| [Duelling proposers](one-committer.md), one change a commit | 0 | Never without backoff. With the best, 155 of 300 in 120 s. |
| [One committer](batching-commits.md), one change a commit | About 6, at three a second | 32.5 s for 99, so about 100 s |
| One committer that batches | 300 | 1.7 s, in 4 epochs |

## Bursts under faults

`workloads/burst-faults.toml` fails a relay in the middle of each of five bursts. Its first run reported an edit that was never saved.
The author was in the partitioned region, was removed and added again meanwhile, and went on editing from its old seat. The SDK
refused those edits, as documented, and the checker had not allowed for that. It now does, but only for edits that were reported as refused.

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
| Huge pages for the lab's heap | Joins alone were 13% quicker. A burst was not. Heavy teams' workers now have them. |
| A patched mls-rs that copies the tree once | It should save a fifth of a member's work, but we would have to carry a fork of the whole library. |
| Run the devices that wait ahead of other writers in the lab | It would lower the figure and help no real device. |

## The same code on an idle machine

Three whole runs of `burst.toml` at ef83b22, with seeds 11 to 13, on a Zen 5 machine that ran nothing else. All were valid and had no violation.
The slowest change of the burst took 1.88, 1.68 and 1.65 s, takeover 2.75, 2.61 and 2.62 s, and onboarding 7.0, 8.6 and 8.4 s. So the limits are met there and
missed on the shared machine, and the difference is the processors that 2,000 devices share. The previous release was not run beside it.
A fourth run, at 87aa402 with seed 14, gave 1.88, 1.99 and 7.9 s.

## After old epochs could be dropped

Three runs of fc84bf8 took 2.08, 3.18 and 2.16 s for the burst, in 4, 5 and 4 epochs, so the limit is missed again. The host took 12% of the processors in the second, and almost none in the first.
We first blamed the [standby package](what-grows-with-age.md), which makes a burst's commits 219 KB in place of 174 and is copied with the roster. The group's own benchmark had shown only 4% more time,
and we landed the change on that, without running this workload. But the old code (484dfba), run once just afterwards with the first seed, took 2.92 s in 5 epochs, where it had taken 1.79 that morning.
So the machine had changed, and these runs say nothing about the package. Not tried: keeping only the package's hash in the roster, or sending none in very large groups.

## With plain HPKE, which is still slower

A profile of the 2,000 members during a burst put 28% of their time into writing the MLS state. Each wrote it every eighth epoch, and all had joined in the same one, so all wrote at once.
The rotations that [fill the tree](blank-trees.md) move that epoch towards the burst. Most of that 28% was a second copy of the megabyte, made to append a four-byte checksum, and its page faults.
A large group's state is now written in a lull, and the copy is gone. Neither change was timed alone. The rest is mls-rs (23%) and the roster's rules with their signatures (24%).

No quiet machine was free. These runs were in turn on one that other work kept at a load of 30 to 85, without the takeover and the onboarding. So only compare within a row.

| Seed | Burst at 83570da, s | At ff6b652, s | KB a device in that phase | Cores for all devices, over the run |
|---|---|---|---|---|
| 11 | 4.7 | 6.7 | 314 and 560 | 6.1 and 9.2 |
| 12 | 4.1 | 6.1 | 289 and 547 | 5.1 and 11.1 |
| 13 | 3.9 | 3.6 | 320 and 536 | 6.3 and 9.7 |

**The burst is still slower than it was, and misses 2 s.** The build before these changes took 6.2 s with seed 11, so they show no gain here. Plain HPKE costs 96 KB more in each epoch.
The filling probably accounts for most of the extra processor time, since every member follows one more large epoch every 3 s. The median lone change rose from 0.41–0.47 s to 0.53–0.58,
of which [the check on new seats](checking-new-seats.md) explains up to 0.09 for an add.

Still to try: pause the filling while a group is changing, and send each member only its own ciphertext.

## Is it the filling? No

A profile of the members during a burst is mostly mls-rs copying and dropping the tree: allocation 13%, `memmove` 12%, and a long tail of clones and frees. Decoding signatures' points is 5%. Nothing in it was cheap to remove.

So we timed the other suspect. These runs were in turn on one quiet machine of 32 vCPUs, with `burst.toml` cut after its burst. The newer build is c6d484c's membership code, on the main of a few minutes earlier.
None was void or had a violation. Each figure is for seeds 11, 12 and 13.

| Build | Slowest change, s | Median change, s | KB a device in that phase | Median lone change, s |
|---|---|---|---|---|
| 83570da | 2.51, 2.44, 2.06 | 1.61, 1.62, 1.35 | 176, 176, 174 | 0.46 |
| Now | 2.82, 2.39, 2.31 | 1.91, 1.57, 1.50 | 218, 324, 273 | 0.52 |
| Now, with no filling | 2.47, 2.57, 2.31 | 1.55, 1.52, 1.51 | 278, 282, 280 | 0.52 |

**All nine miss 2 s.** The medians, 2.44, 2.39 and 2.47, cannot be told apart, and the earlier gap of half a second did not recur. The means differ by 0.17 s, about what the seat check's hop adds to two epochs. Every burst took three epochs.
Switching the filling off gains nothing, so it stays. A committer's own lookup of each added user would have added a round trip, and is [avoided](reviewing-new-seats.md#who-looks-a-seat-up); that was not timed alone.

What is left is structural: a patched mls-rs that copies the tree once, or sending each member only its own ciphertext.
