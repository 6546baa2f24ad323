# An add skipped its renewal after any refusal at the quota

**Found by** a model tester of 230106d0. An upload that had once been refused was going on, and the add ended in 0.2 s.

**Cause.** The share called a renewal hopeless while any of the group's queues remembered a refusal. But relays keep room for snapshots past the quota.

**Fix.** That rule is gone.

**Test.** `a_refused_attachment_does_not_end_the_wait_for_a_snapshot`

**Cost.** See [presenting a snapshot](../presenting-snapshots.md#costs).
