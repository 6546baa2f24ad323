# Small attachments did not count towards the quota

A model tester of 6dba9c2 found it, while testing data and storage. 600 attachments of 7,000 bytes were all saved under a quota of 1 MiB.

**Cause.** A topic that left the cache dropped its uncounted bytes if they were under 16 KiB, and each attachment is a topic.

**Fix.** A blob's rest is always counted. As for larger ones, that happens when it leaves the cache, so a crash before that loses the count. A board's rest of under 16 KiB is still dropped.

**Test.** `space::small_attachments_count_towards_the_quota`.

**Cost.** Two row writes for each small attachment.
