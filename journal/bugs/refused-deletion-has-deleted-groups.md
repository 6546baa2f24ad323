# An account's deletion was refused after it had deleted groups

**Found by** a model tester, on the real programs.

**How it showed.** An admin added the user again between its leave and its end. The deletion was refused as `last-admin`, although the user's own groups were gone and its other device had lost its seats. A leave that was refused later kept those devices out too.

**Cause.** The device left, deleted and unseated first, and published the end last.

**Fix.** [The end is now the commit point](../calls-of-many-steps.md). Nothing is destroyed before it, and nothing refuses the change after it.

**Tests.** `of_two_admins_who_go_at_once_one_stays_as_it_was`, in `crates/sim/tests/membership/owners/ended_users.rs`. `a_deletion_outlasts_restarts_and_faults` checks that a refusal has changed nothing.

**Cost.** The user's other devices keep their seats for the moment between the proof and the next epoch.
