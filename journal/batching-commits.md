# Every waiting intent goes into each commit

## The problem

[One committer](one-committer.md) ends duels, but an epoch still takes a round trip to a majority of relays, and one that
removes someone also waits until every relay holds it. We wanted to know how much of the gain comes from having one
proposer and how much from batching, since batching is what makes intents, outcomes and the roster's conflict rules necessary.

## Measurement

The simulator runs the production relays and devices over the five regions' delays. Computing and bandwidth are free in it, so
these are the protocol's floors, from one seed. A third of the proposers add a user, a third remove one, and a third rotate
their keys, spread over one second. Times are from the first request to the last outcome.

| Proposers | Batched | Epochs | One change a commit | Epochs |
|---|---|---|---|---|
| 30 | 1.5 s | 4 | 11.0 s | 30 |
| 99 | 1.8 s | 4 | 32.5 s | 99 |
| 300 | 1.7 s | 4 | not reached | |

The loser is [a one-line patch](batching-commits/one-change-per-commit.patch), with the test that prints these figures.
It commits about three changes a second however many wait, so 300 would take about 100 s. That run never started its
burst: adding its 200 admins passed the simulator's limit of a minute. With duelling proposers as well, none of 300 commits in
120 s unless they back off for many seconds, and the best backoff commits 148 (the figures are in the entry linked above).

So one committer turns "never" into three a second, and batching gives the rest. Batching needs no timer: whatever arrives while
one epoch is in flight makes up the next.

## Other floors

From [figures.rs](batching-commits/figures.rs), in the same simulator:

| Operation | Time |
|---|---|
| A lone add, removal or rotation in a group of five, 150 of them from all five regions | 0.18 s to 0.70 s, median 0.53 s |
| Revoking a device from 300 groups, by the device that last committed in each | 0.42 s |
| Adding 2,000 users in one call | Committed after 0.54 s in 2 epochs; all have joined after 1.6 s |

## Where batching was not enough

- **One call's adds took two to four epochs,** even for 11 users on loopback, because the first intent was committed before the other
  lookups had returned. The early joiners then verified every later add. A call's intents now wait until each of its lookups has
  been answered once, and an unknown user holds up nobody.
- **An add of 2,000 still took two epochs** on real processes (1,238 and 761 intents), since the relay prompts with what has arrived
  so far. Everyone seated by the first then verified the second. The committer now takes its own intents from its own store.
- **Large proposals were uploaded two or three times.** The proposer repeats after 700 ms, and building a 2.9 MB value had
  taken that long already. A repeat now also waits two seconds for each megabyte.
- **Newcomers were sent the batch that added them.** With 2,000 at once that was 1.2 MB of intents beside a 0.9 MB Welcome, for
  each of them. The value's hash now covers the body through its hash, so a newcomer checks the certificate without it.
- **Retries repeated large answers.** A device asked for its Welcome again after 200 ms, and a trace showed it arriving twice.
  Retries are now quick only after a denial, and slow after silence.

## On real processes

`workloads/burst.toml` at c73d256, with relays and all devices on one otherwise quiet 32-vCPU machine, had no violation.

| Operation | Measured | Target |
|---|---|---|
| A lone change, p99 | 0.64 s | 1 s |
| Revoking a device from 300 groups | 1.5 s | 5 s |
| A burst of 300 in a group of 2,000 with 510 online | Median 3.5 s, slowest 4.6 s, in 2 epochs and 182 KB a device | 2 s |
| The same with the committer killed | Slowest 4.5 s | 4 s |
| Onboarding 2,000 | Committed after 3.2 s, last joined at 10.9 s | 10 s |

These predate the two fixes above for large adds and repeated uploads, whose effect we have not measured. The last three miss. Relays' main threads were 22% busy, and the machine spent about 70 CPU-seconds on each burst playing the
members. Alone on a core, a member follows that burst in 44 ms, about two thirds of it in 700 signature checks. We did not
separate the generator's share of the miss from the links'. Two remedies were [built later](bursts.md):

- **Check a certified epoch's signatures in one batch,** and one by one only if that fails. From the cost of joining, which does so,
  it would save about a third of the 44 ms. That helps a machine that plays 510 members far more than it helps a member.
- **Leave the tree and roster out of the proposal.** They are most of the 690 KB Welcome that travels to four relays before any vote, and every
  relay can make both itself. This is the one that would shorten the round.

Early rotation to [refill a blank tree](blank-trees.md) first ran in every large group. On a quiet board of 2,000 that was a 165 KB commit
to everyone every 10 s, for removals that might never come. It now starts with the first removal.
