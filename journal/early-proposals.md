# Early proposals: a change in one exchange

## The problem

A lone change took two round trips to a quorum of relays: one for promises, and one for votes. Over five regions the median was 700 ms, where 450 are wanted.

## Options

| Option | Verdict |
|---|---|
| A first ballot in each epoch that needs no promises | It is what Paxos usually does. But promises here carry over from one epoch to the next, so a relay may already have promised more. And two running copies of a device would share that ballot. |
| The proposal goes right behind the request for promises | Built. Relays send each other their promises, complete the proposal themselves, and vote by the old rules. |

Nothing is decided in a new way, so devices and relays of 0.7, restored backups and copies of a device are as safe as before. [Consensus](../docs/consensus.md#early-proposals) has the rules.

## What the model found

A relay's assent stands in for the proposer's choice of value. Without a further rule the model forks: a liar claims an earlier vote, and overrides a chosen value. So a relay that has voted in that epoch gives no early assent.

| Faults | Checked |
|---|---|
| A liar, with three proposers | Exhaustively |
| A proposer that equivocates, with and without a liar | Exhaustively |
| A wiped disk | Exhaustively once, in 870 s. The tests sample it. |
| Two wiped disks, one that is wiped twice, and an old disk beside a reboot | Sampled |

## Numbers

Each is one run of `lone.toml`, which makes one change at a time in a small team over five regions. The lab called all valid.

| Until a change has ended | Before | With early proposals | And [no wait for a confirmation](embargoes.md#not-waiting-for-a-confirmation) |
|---|---|---|---|
| All, median | 705 ms | 573 ms | 573 ms |
| All, 99th percentile | 1,532 ms | 2,392 ms | 1,319 ms |
| A rotation, median | 587 ms | 347 ms | 340 ms |
| An add, median | | 1,481 ms | 950 ms |
| Until an added user has joined, median | 811 ms | 573 ms | 573 ms |

The targets are 450 and 1,000 ms, and both are missed. The tail is all adds.

## Wrong guesses

- We expected the median of all changes to follow the rotations'. But 45% of the workload are adds, and 19% are removals, which end only when all five relays have the epoch: 539 ms. So consensus alone cannot bring it to 450.

## Where it is not used

Groups of over 32 users wait for promises as before. That wait gathers a burst into fewer epochs, and each epoch costs every member. The threshold was not tuned.
