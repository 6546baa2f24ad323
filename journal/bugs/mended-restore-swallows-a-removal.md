# Open: a mended restore swallows a removal

**Found by** a model tester, on the real programs, 5 times of 5. It is a regression of [the fix for offline removals](offline-removal-undoes-a-restore.md), which stays since that bug lost the file.

**How it shows.** Cy, who knows of a restore, removes the file offline. Bob, who does not, removes it offline later. Bob connects, a snapshot is made, and then Cy connects. Nobody lists the file, but members and newcomers can read it by its id.

**Cause.** The snapshot lets the restore stand by giving it the date of Bob's removal. Cy's has an earlier date, and so counts as restored.

**What a fix needs.** The mended note would have to keep the restore's own date, so that Cy's note can be told from one that has missed it. We built none.

**Test.** `an_earlier_removal_that_knew_of_the_restore_counts_although_it_comes_last`, which is expected to fail.
