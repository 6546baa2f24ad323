# Adds of members each waited for a snapshot

**How it showed.** Seed 160009412 ended with "still has changes waiting" at c82da240. An admin on a line of 64 kbit/s had asked for nine adds of three users.

**Cause.** Changes to one user go one at a time, and each add waited up to 10 s for a renewal of the boards' snapshots. Most were then refused, since the user was a member already.

**Fix.** An add of a member waits for no renewal. It lets in no newcomer, and gives way to a removal that it did not know of.
The scripts are `an_add_of_a_member_waits_for_no_renewal` and `such_an_add_does_not_bring_back_a_member_that_has_just_left`.

**Not taken.** One renewal could serve all queued adds. But an add that follows the same user's removal would then disclose what was deleted in between.
