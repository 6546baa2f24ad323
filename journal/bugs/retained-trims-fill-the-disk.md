# Retained trims bring a node to its reserve

**How it showed.** By reading the code. With `keep_trimmed_bytes` above what the disk could spare, a node refused edits for up to a day, to keep data that snapshots had replaced.

**Cause.** The budget knew nothing of the disk.

**Fix.** The driver tells the core how far free space is below twice the reserve. The core then takes its budget as spent, and erases that much, oldest first.
It waits 30 s before it erases more, since space comes back only after a flush. Erasing for as long as the disk looked short would have taken everything.
It spares the last two hours and boards with an unanswered objection. Otherwise whoever made a wrong snapshot could fill the disks to make it final. So two hours of trims can still bring a node to its reserve.

**Wrong guess.** We thought that erasing was enough. But the store gave space back only when half of the table was dead, or every six hours. On a short disk it now does so after 8 MiB.

**Tests.** `a_node_that_is_short_of_disk_erases_its_oldest_trims_early_and_keeps_the_last_two_hours`, `a_node_that_is_short_of_disk_keeps_what_an_unanswered_objection_needs`, `a_disk_that_is_short_gets_space_back_before_half_is_dead`
