# A node took six hours to miss an object

**Found by** a model tester, by reading.

**How it showed.** A bucket that was emptied under a running node stayed so until somebody read from it.

**Cause.** The comparison ran every six hours, whatever it cost.

**Fix.** It rests for ten times as long as it took, between five minutes and six hours. In between the node reads one object a minute, and a loss starts a comparison. A single loss among millions of objects can still take hours to find, since only a listing shows it.
A bucket reports no loss, so a node that is to find one within a given time must list or read every object in that time. That proves only that the delay cannot be shorter than one listing. The rest is a choice, which saves calls, so it stays a known issue. No test shows it, since it takes a listing of over half an hour.

**Test.** `objects_that_leave_a_bucket_are_soon_back_although_nobody_reads_them`.

**Cost.** A node lists its bucket for up to a tenth of the time, and reads up to 3 GB a day from it.
