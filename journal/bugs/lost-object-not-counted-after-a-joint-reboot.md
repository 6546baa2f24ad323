# A lost object passed for erased while peers only could not read theirs

**Found by** a model tester, on the real programs, twice of twice. It came with [a fix](erased-object-blocks-restarts-after-restore.md) in a4502bd7, and no release had it.

**How it showed.** Add an attachment and reboot all five relays. Empty one relay's bucket, and take the others' volumes away. That relay reported no missing object. When the volumes returned, `status --wait` exited with 0, two seconds before the object was back. Nothing was lost.

**Cause.** After a joint reboot, four answers without the object counted as proof of its erasure, even from peers whose buckets failed.

**Fix.** Each of the four must say that it lacks the object too. That was not run again on the real programs.

**Test.** `they_do_wait_for_those_that_peers_only_cannot_read`.
