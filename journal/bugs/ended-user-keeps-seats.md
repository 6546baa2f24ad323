# A deleted account kept its seats in groups that its device had not left

**Found by** two model testers, on the real programs.

**How it showed.** An add crossed the deletion in 46 of 150 tries, and the deleted user's phone read later edits. So it did in an owned group that was deleted at the time and brought back. The owner could not offboard that user either.

**Cause.** Only the deleting device's own leaves took seats away. Relays carried the end to every group, but it disowned no key.

**Fix.** Under version 7 a carried end removes the user. Relays carry and vote for only a confirmed one, since the key that signed any other may have been replaced. An add whose packages have all been turned away, with that of the recovery key, is refused: the first test left such a user listed with no seat, where relays cannot find it. In an older group, any device of the user that knows the proof leaves. An offboarding takes an ended user.

**Tests.** `an_add_that_crosses_the_end_leaves_no_seat` and `a_group_that_is_brought_back_has_no_seat_for_an_ended_user`, in `crates/sim/tests/membership/owners/ended_users.rs`.

**Later.** The simulator's histories of teams found two more. The deleting device could bring back a group of its own, where its seat outlasts the user, so an ended device now takes no change. A deletion just after a detach held the edits of the new group, and waited for that detach, so it now holds none while a detach or a purge waits.
`an_ended_user_does_not_bring_its_own_group_back` and `a_deletion_lets_an_earlier_detach_finish` show them.
