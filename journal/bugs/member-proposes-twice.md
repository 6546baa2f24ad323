# A member that proposes two values made an epoch wait for all five relays

**Found by** a model's review of the recovery of votes.

**How it showed.** A member with changed code got two relays to vote for one value, and two for another, under one ballot. While the fifth was down the group committed nothing, not even that member's removal.
If the fifth had lost its disk, that lasted for good.

**Cause.** The fifth relay may have voted for either value, so either may have been chosen, and no rule for picking one is safe. The split votes themselves have to be prevented.

**Fix.** Relays assent to one value under a ballot before they vote, and a vote needs four assents. Split assents bind nobody, so the next ballot is free.
The same round closes [a fork](one-liar-can-fork-a-group.md), whose file has the designs that lost, and the costs.

**Tests.** `a_member_that_proposes_twice_cannot_stop_four_relays`, in `crates/relay/tests/epochs/assenting.rs`, plays it on five relay cores with real MLS. Its first version passed before the fix too, because the relay that was about to stop had already voted, which made three. The model's `a_member_that_proposes_two_values` finds split votes in no state, and finds them without assents. It was not played on the real programs, since it needs a member with changed code.
