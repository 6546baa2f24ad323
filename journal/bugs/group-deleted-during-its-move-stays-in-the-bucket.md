# A group that is deleted during its move stays in the bucket

**How it showed.** A model tester deleted three groups on real processes while a plan moved their shards. One group's attachment stayed in the moving relay's bucket, although the heir had compared the bucket with its rows.

**Cause.** A cached blob keeps the standing that its group had when the blob was loaded. Erasing a group drops its topics from the cache, but finds them in the store. The heir had cached this blob to pull it, and had stored nothing yet.
So the blob did not count as gone, and a page that came after the deletion was stored for good. Nothing in that needs a bucket or a move: any blob whose first records were on their way could outlive its group.

**Fix.** The cache notes which blobs were loaded with nothing stored, and a deletion evicts those of its group. Searching the whole cache would be shorter, but a node that refills learns of thousands of deletions.

**Test.** `a_group_that_is_deleted_in_the_middle_of_its_move_leaves_the_bucket`
