# A flood of invitations displaced one that waited for its commit

Found by reading the code.

**How it showed.** A device followed up only the newest 12,000 invitations. One whose add had yet to commit was pushed out, and the device never found the group unless it was given the id.

**Fix.** A displaced invitation is parked in the store, and the upkeep gives the longest parked another turn.

Dropping the invitations of whoever sent most fails because a user can make any number of devices. Having the committer invite again for an add that has waited fails because an inbox takes 12,000 records in about a second, so every add would need two.

**Test.** `a_flood_of_false_invitations_loses_none_that_waits_for_its_commit`.

**Cost.** About 50 bytes on disk for each parked invitation, for 30 days. Under a flood a genuine one waits ten minutes for every 6,000 that are parked.
`false_invitations_that_came_before_a_true_one_do_not_delay_it` shows that, and is expected to fail.
