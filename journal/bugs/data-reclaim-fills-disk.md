# Giving space back filled the disk

**Found by** a model tester of 6dba9c2, who tested large amounts of data.

**How it showed.** On a disk that was 60% full, a user removed 55% of the attachments. Free space fell to zero and the node stopped. After a restart it never freed anything.

**Cause.** Reclaiming copied the live values of all sparse heap files before it deleted any, and a start forgot what was dead.

**Fix.** Files are emptied and deleted one by one, the emptiest first, and each only if the disk has room for it. The index is compacted only with room too. The heap is also searched after each reading back of the table, and at once after a start on a disk that is over half full.

**Test.** `giving_space_back_needs_room_for_part_of_one_file` and `space_that_died_before_a_restart_is_given_back`.

Only the index knows what lives in a file, and a pass over it for each 64 MiB would be quadratic. So one pass lists up to 500,000 values, of many files. A step may use up to 43 MiB of the reserve for a moment, since a node that is below it needs the space most.
