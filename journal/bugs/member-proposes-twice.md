# A member that proposes two values makes an epoch wait for all five relays

**Found by** a model's review of the recovery of votes. **It is open.**

**How it shows.** A member with changed code gets two relays to vote for one value, and two for another, under one ballot. While the fifth is down the group commits nothing, not even that member's removal.
If the fifth has lost its disk, that lasts for good.

**Cause.** The fifth relay may have voted for either value, so either may have been chosen, and no rule for picking one is safe. The votes themselves have to be prevented: relays would first
have to agree that a ballot has one value, with three signatures, and vote only then. That adds a round between relays to every commit and changes the stored votes. It was not tried.

**Test.** `a_member_that_proposes_twice_cannot_stop_four_relays` in `crates/consensus/tests/checks/proposer.rs`, expected to fail. It starts from the split votes, so a fix that prevents them will replace it.
