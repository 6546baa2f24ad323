# Retained trims bring a node to its reserve

**How it showed.** By reading the code. With `keep_trimmed_bytes` above what the disk could spare, a node refused edits for up to a day, to keep data that snapshots had replaced.

**Cause.** The budget knew nothing of the disk.

**Fix.** Below twice its reserve, a node takes its budget as spent. Trims then stay on their groups' quotas, and a group that fills up gives up its older ones.

**That came too late.** By then one group could have had nearly the whole disk outside its quota, and the node reached its reserve before the group was full. The budget is now at most what is free beyond twice the reserve, so it is spent while as much is free as is kept.
The cost is that on a small disk, a group that writes several quotas in a day gives up its older trims sooner.

**What no rule can mend.** Each byte that a group writes within its quota is promised a day on the disk, as content or as a trim. If a day's writes exceed the disk, the node must refuse some or break that promise. It refuses.

**Rejected.** We first also erased the oldest trims early, sparing the last two hours and open objections (commit bd36d1c6). A model tester pointed out that this breaks the promise of a day in which to object,
and that one liar can fill the others' disks. A node at its reserve costs only time, and an erased trim can cost saved edits.

**Wrong guess.** We thought that erasing was enough. But the store gave space back only when half of the table was dead, or every six hours. On a short disk it now does so after 8 MiB.

**Tests.** `what_is_kept_leaves_room_on_a_disk_that_is_smaller_than_the_budget`, `a_disk_that_runs_short_stays_bounded_whatever_the_budget`, `a_disk_that_runs_short_still_keeps_a_quiet_groups_trim_for_its_day`, `a_disk_that_is_short_gets_space_back_before_half_is_dead`
