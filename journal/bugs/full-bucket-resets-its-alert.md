# Reads kept resetting the alert for a bucket that took no upload

**Found by** a model tester of 230106d0.

**How it showed.** The alert's ten minutes began anew 8 times in 150 s, although 375 uploads failed.

**Cause.** One flag held the outcome of the last call of any kind.

**Fix.** Each kind of call fails until one of that kind succeeds, or nothing is left to try.

**Test.** `reads_do_not_hide_that_a_bucket_takes_no_objects`.

**Cost.** None.
