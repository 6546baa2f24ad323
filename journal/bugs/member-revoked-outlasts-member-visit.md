# A member's visit just after a revocation left the seat in place

**Found by** a model tester of 6dba9c2, whose part was membership.

**How it showed.** A user recovered and revoked a stolen device. Three seconds later the group's only other member synced, wrote and left. The stolen device read that edit, and kept its seat until the member's second visit.

**Cause.** Relays waited 20 s before they left their intent, to give the revoker time to do the work. This revoker had no seat in the group.

**Fix.** Relays carry a confirmed revocation at their next tick. A round that starts again also keeps its place among the user's groups, since rounds can now follow each other closely.

**The option that lost.** The first round could skip groups where the revoker has a seat, and so not race with it. But a revoker may have a seat that it has not heard of yet, which would be the same bug again.

**Cost.** One more lookup at each relay for each revocation. Relays may also leave an intent in a group that the revoker is about to change, and both then share an epoch or one of them changes nothing.

**Test.** `the_first_member_online_after_a_revocation_takes_the_seat_away`, in `crates/sim/tests/membership/seats.rs`.

**A test that was wrong.** The new row shifted the simulator's timing, and `a_relay_signs_for_no_intent_that_it_has_skipped` failed. We first suspected a real receipt for the last skipped intent. In fact the origin had sent a later batch again,
which the relay rightly signed, and the test judged every receipt in its window. It now judges those of the skipped batches, and requires one for each.
