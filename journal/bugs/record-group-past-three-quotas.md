# Small attachments took a group past all room, and so did a lowered quota

**Found by** a model tester of b09d033 on real relays, and by a script for [large backlogs](backlog-past-the-quota.md).

**How it showed.** With a quota of 1.5 MB, 40 attachments of 240 KB were all taken. Removing them never made room, because the removals were refused too.

**Causes.** Usage was counted in steps of 256 KiB for each topic, and each blob is a topic. So a smaller blob counted only once it left the cache.
And relays promised room only up to a fixed multiple of the quota, which such a group had passed. Lowering a quota did the same.

**Fix.** A group's blobs share one step. The ceiling is three quotas above what the group took when it became full, or when the relay first saw it under a new quota.

- That figure is stored, or each restart would give a writer with changed code three more quotas.
- It is noted as the count crosses the quota, and not at the first refusal. Otherwise such a writer could go from relay to relay, each of which would start from what it had copied from the last.

**Cost.** One row for each full group. A blob's append looks its board up in the cache.

**Tests.** `a_burst_of_small_attachments_passes_the_quota_by_little` and `a_group_makes_room_after_its_quota_is_lowered_to_a_tenth_of_what_it_holds`, in `crates/sim/tests/edits/at_the_limits.rs`.
