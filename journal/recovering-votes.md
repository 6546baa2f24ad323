# Getting a forgetful acceptor back

## The problem

A relay that forgets a vote can let two values be chosen, and an old copy of a disk looks healthy from inside. The model
finds that fork in 15 steps if a wiped node simply votes again. With 1.5 million groups, the cure also must not cost a
round of consensus for each group at every reboot.

## What the model says

Each rule was taken away in turn (`crates/consensus/tests/checks`).

| Without | A fork after |
|---|---|
| recovering at all | 15 steps |
| a third peer (two reports) | 17 steps |
| merging votes | 18 steps |
| merging promises | 18 steps |
| incarnations in promises and votes | 18 steps |
| outnumbering a forgotten incarnation | 31 steps, at random |
| ignoring peers whose own disk is empty | 29 steps, at random |

So "copy from a majority" is not enough. A vote sent before the wipe can still be on its way, and meet two votes cast after
the copy was taken. Only the incarnation lists void that quorum.

## Decisions

**One exchange, not two.** The obvious way asks the peers for the last incarnation and then announces the next. We guess
instead, and add a nonce. A peer keeps the first announcement of a number, so a wrong guess shows in the report and is
raised. A reboot guesses right and takes one round trip. Only a wiped disk needs two.

**Incarnations are signed, and name a range of shards.** A number for each shard would be 4,096 rows and messages. A number
for each node fails when shards move. Unsigned, one relay could raise another's to the maximum. The key's index comes first
in the order, so a new operator outranks the old one whatever that signs, and the node's number comes last, so an old and a
new owner can never pick the same.

**Fingerprints first.** A stored promise with its backing is about 400 bytes, which for every group and three peers is 1.8 GB
at each reboot. A fingerprint with its group's id is about 50 bytes, and only groups that differ are merged. Counted, not measured.

**A merge may leave several votes.** If a member proposed two values under one ballot, the node cannot know which it had voted
for, and picking one could give it a false majority. It reports both. That can leave the slot undecidable, which is safe.

## The search

Visiting every state works for one fault: 226,486 states for a wipe. With two faults it ran out of 6 GB of memory
without finishing, so those scenarios are sampled. Random walks with skewed message delays still missed both forks known to be
there, in 20,000 walks. Letting most faults wait until their relay has voted, and never proposing a value twice, found both in
under 10,000. At 400,000 walks a scenario, the four that should be safe showed no fork.

## Found by reading

- A vote reported for a later slot cannot be checked until the node has that epoch's roster. Merging it unchecked would let one
  relay silence a recovering node for good. Reports now wait until the node has caught up with them.
- Any device may carry an epoch to a relay. A forged one failed in the validation job, whose clean-up also dropped the votes
  counted so far, so a stranger could have held up a group. Certificates are now checked before a job is spent.

## A number may come back for other shards

Seed 36734 (commit fb421cf) had a node lose its disk as its shards moved, and sign under an incarnation that it had used
before. The simulator failed it, but wrongly. The two lives had no shard in common, and the new one was above every earlier
owner's for its shards, which is all that quorums compare. Nor could the node do better, since its new peers need never
have heard of the old life. The check now forbids a reused or lower number wherever the shards overlap.
