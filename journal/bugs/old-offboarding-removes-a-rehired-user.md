# An old offboarding removed a user who had been added again

**Found by** a model tester, on the real programs.

**How it showed.** A backup of the owner's device, or one that returned late, removed the user a second time without a word.

**Cause.** The store held only the two users, and each group made a fresh removal at its newest epoch.

**Fix.** [The call stores a removal in each owned group](../calls-of-many-steps.md), so a backup knows its own. It gives way to an admission that is dated after the call, and reports that.

**Tests.** `a_backup_does_not_offboard_a_user_who_was_added_again`, `a_late_device_reports_an_add_after_its_call_and_overrides_one_before`, `so_does_a_device_that_had_no_seat_at_its_call` and `an_offboarding_keeps_its_place_among_the_owners_adds`, in `crates/sim/tests/membership/owners/stale_calls.rs`.

**Cost.** The call writes one row for each owned group. A roster holds up to 256 dates, which is about 2 kB.

**Later.** The simulator's histories of teams found that a backup still carried out an offboarding in a group that its user had come to own after the call. The roster now dates that too, and the removal gives way to it.
`a_backup_does_not_carry_out_an_offboarding_that_was_refused_before_its_user_became_the_owner` shows it.
They also found that a removal which waited behind the owner's own leave was dropped, and the offboarding called done. It is now refused, as `an_offboarding_behind_the_owners_own_leave_is_refused` shows.
