# A deleted account kept its seats in groups that its device had not left

**Found by** two model testers, on the real programs.

**How it showed.** An add crossed the deletion in 46 of 150 tries, and the deleted user's phone read later edits. So it did in an owned group that was deleted at the time and brought back. The owner could not offboard that user either.

**Cause.** Only the deleting device's own leaves took seats away. Relays carried the end to every group, but it disowned no key.

**Fix.** Under version 7 a carried end removes the user. Relays carry and vote for only a confirmed one, since the key that signed any other may have been replaced. An add whose packages have all been turned away, with that of the recovery key, is refused: the first test left such a user listed with no seat, where relays cannot find it. In an older group, any device of the user that knows the proof leaves. An offboarding takes an ended user.

**Tests.** `an_add_that_crosses_the_end_leaves_no_seat` and `a_group_that_is_brought_back_has_no_seat_for_an_ended_user`, in `crates/sim/tests/membership/owners/ended_users.rs`.
