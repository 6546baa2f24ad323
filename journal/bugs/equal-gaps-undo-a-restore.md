# Two removals with equal gaps undid a restore

**Found by** a model tester of [the fix for offline removals](offline-removal-undoes-a-restore.md), in a random run on the real programs, and then 5 times of 5.

**How it showed.** An offline removal crossed a restore, and the listed file was lost with its version. It took a removal that followed the restore that it knew by as many seconds as an earlier removal had.

**Cause.** A removal names its restore by that gap, which was also the note's key. Of two notes with one key, a merge keeps one.

**Fix.** The key also has the low 30 bits of the removal's date. It takes as many bytes as before.

**Test.** `a_restore_stands_against_a_removal_that_has_missed_it_at_any_second`.
