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
- **Newcomers were sent the batch that added them.** With 2,000 at once that was 1.2 MB of intents beside a 0.9 MB Welcome, for
  each of them. The value's hash now covers the body through its hash, so a newcomer checks the certificate without it.
- **Retries repeated large answers.** A device asked for its Welcome again after 200 ms, and a trace showed it arriving twice.
  Retries are now quick only after a denial, and slow after silence.

## What a burst costs a member

Each member verifies every intent, about 80 ms for a burst of 300 in a group of 2,000. That is nothing on a member's own device, but
it is 160 CPU-seconds when one machine plays them all. Our one run of the full burst on real processes, on a 32-core machine
with a load average of 70 to 100, was void because the generator fell behind.
