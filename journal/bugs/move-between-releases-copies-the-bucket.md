# A move between releases copied a shared bucket

**Found by** a model tester, before any release had it.

**How it showed.** A move from a 0.6.0 node downloaded and uploaded all 12 objects of a bucket that both nodes used.

**Cause.** The endpoint had been hashed into the bucket's id, so the two releases gave one bucket two ids.

**Fix.** The id is 0.6.0's again. A pull names the endpoint in a last field, which a keeper compares if it is there.

**Test.** `a_bucket_keeps_the_id_that_release_0_6_gives_it`.

**Cost.** One byte in each pull, and 32 more from an heir. Beside a 0.6 node, buckets of one name at two services still pass for one.
