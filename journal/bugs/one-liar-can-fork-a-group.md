# A lying relay and a member could fork a group

**Found by** seed 64269 of the simulator, and by the model of the consensus rules.

**How it showed.** A member signed two values under one ballot, and the liar showed each to two relays and voted for both. Each value had three votes.
There was a second way, which the model had never tried: the member signs a proposal under a high ballot, and the liar reports a vote for it, which overrides the chosen value.

## The designs

| Design | Cost | Why it lost |
|---|---|---|
| Bind each ballot to one relay, which passes on one value. | None | It stops a member alone, but that relay may be the liar. |
| Ask for four votes in a certificate, or three that name the others silent. | The fourth relay's delay | With the liar's report, four promises can show two votes for each of two values, and either may have four. Two steps need six relays to outlast one liar and a faulty proposer. It also changes every stored certificate's meaning. |
| Add a round of assents before the votes, as Byzantine Paxos does. | One more trip between relays | It won. |

The first two were weighed on paper and not built.

## The fix

A relay assents to one value under a ballot, on disk, and votes only with four assents, or with three that each name the other two relays as silent. Any two such sets share an honest relay, unless two honest pairs are silent to each other.
A vote is kept and reported with its assents, so it cannot be invented. Certificates are unchanged.

- An assent needs no valid value, so it leaves while the commit is validated and the directories are checked.
- Silence must be judged by the signers. So a relay that lacks assents passes the proposal to its peers itself, and they always answer. A first version asked only the peers whose assents it lacked. With one relay down and two trunks cut, a change then took 6.2 s, since nobody asked the relay that held all four. It now asks all.
- Votes that 0.4.0 stored have no assents, and may have been chosen. They rank below every vote with assents. A liar and a member could still invent one, for an invalid value, and stop the group. So a lone one binds nobody when all five have promised, and the proposer waits 0.7 s for the fifth.
- The assents have a row of their own, so the acceptor's row needs no migration.

A model tester found that the fix slowed changes to 31 s, where they had taken 8, with one relay down and another that needs 3.9 s for a sync. The committer lost its turn while it waited for that relay's assent, and each new ballot needed two more syncs.
A committer is no longer blamed while its proposal lacks only assents. `a_committer_keeps_its_turn_while_a_slow_fourth_relay_assents` took 21 s before, and takes 4.5 s at most.

## What it costs

These are virtual times from `crates/relay/tests/epochs`, over five regions.

| Change | Before | After |
|---|---|---|
| A lone key update, from each region | 349, 489, 459, 545, 529 ms | 480, 591, 591, 704, 613 ms |
| A removal under a ballot that is already promised | 161, 239, 209, 239, 257 ms | 292, 341, 341, 398, 341 ms |
| The slowest of a burst | 640 ms | 770 ms |
| The committer has four promises, and two relays then stop | 209 ms | Over 3 s, until they have been silent for 4 s |

Each relay also signs once, checks three signatures and syncs once more for each epoch.

## What no design closes

| Case | Why |
|---|---|
| Two honest relays are silent to the other two. | Changes must commit with two relays down. Call the pairs A and B. To A, the run looks the same as one in which B is down and the liar is honest, so A must commit with the liar. The same holds for B, and the liar shows each pair another value. |
| Another relay has lost its disk. | That is two faulty relays. A value may be chosen by three votes, of which the liar and the lost disk were two, and the third may be down. |

**Tests.** The model's `a_lying_relay_and_a_member_together_cannot_fork` visits every state, and finds a fork without assents or without the proof of reported votes.
`crates/relay/tests/epochs/assenting.rs` plays it on five relay cores, and fails before the fix. `crates/sim/tests/beyond_bounds.rs` plays the silent pairs. It was not played on the real programs.
