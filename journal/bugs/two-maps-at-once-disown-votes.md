# A node that missed a map disowned or withheld its votes

**Found by** a model, while it built the [handover](ops-k2-three-moves.md). A model tester showed the old owner's side.

**How it showed.** An operator signs two maps, and a node sees only the second. That takes `--unchecked`, or a node that is down for both. If the node gained shards, it recovered all its shards as on an empty disk. If it gave some up, it withheld their votes. That is safe, but if three relays did it for one shard at once, its groups could not change until an operator vouched for a disk.

**Cause.** A map said only when a node last gained any shard. In the map that was missed, another node might have voted for any of them.

**Fix.** A signed map lists each shard's last two moves (`wire/src/tenure.rs`). A node sets aside only the shards that have been elsewhere, and a keeper hands on the votes of those whose last owner it was. A map that lists none implies the old rule, so there is one rule for both.

That uncovered a second fault. A keeper offered one part of its shards at a time, and an heir releases a part only when it has recovered every group. An heir that needed two parts therefore waited for ever. An offer now names them all.

**Tests.** In the simulator: `a_node_that_gains_shards_after_missing_a_map_keeps_the_votes_of_those_that_it_had`, `a_node_that_gives_shards_up_after_missing_a_map_hands_over_their_votes` and `an_heir_that_was_down_for_two_maps_gets_the_votes_of_both`. `a_node_that_slept_through_another_owners_votes_does_not_offer_its_own` guards the other side. Odd moving seeds now put an unseen map before each move.
A keeper also disowns its votes when its seat is taken anew, since the maps are then counted from the start. Without that, the group forks in `nor_does_one_that_kept_its_votes_from_before_the_seat_was_taken_anew`.

## The design that lost

It was reasoned through and not built. A node that has voted has announced an incarnation at three relays, so the peers could be asked whether anyone came in between. That would also cover an owner that never started. But:

- A ledger drops an announcement once a higher one covers its shards. The keeper's own reboot under its old map and the heir's first announcement can each do that, so three nodes' announcements would have to stay for each shard.
- The peers that answer may be fresh heirs themselves, with empty ledgers. So the doubt would have to travel in each report, and the asker would have to withdraw reports that it had already counted.
- Ledgers that earlier releases wrote have already lost the evidence.

The map's history needs no quorum, and a liar cannot touch it.

## What is left

Shards that really move twice, with `--unchecked`, before the owner in between has their votes, count as a lost disk. That owner may have voted and vanished. The manual's `vouch` is the way back.

## Cost

A map has a few bytes more for each range that has moved. A federation file with such a map cannot be read by 0.4.0. Devices store the charter in a new form, and read the old one.
