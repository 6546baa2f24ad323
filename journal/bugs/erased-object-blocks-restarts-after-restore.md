# After a restore, one erased attachment blocked every restart

**Found by** a model tester, on the real programs. No release had it.

**How it showed.** All five relays were restored from backups that were older than an erasure. Each then called the others "bad bucket", and `rolling-restart` and `status --wait` never succeeded.

**Cause.** Every disk had a row for an object that no bucket had. A lost object was excused only if no peer had ever had its records.

**Fix.** After a restore, it is also excused if all four peers say that they lack it. Our first form counted any answer without it, and a model tester showed that peers whose buckets only failed then passed for lacking it. That holds only in the bucket that last had all of the node's objects, since the operator of a new one takes `status --wait` as leave to empty the old. The node goes on looking for the object.

**Test.** `restored_relays_do_not_wait_for_objects_that_all_have_erased` and `they_do_wait_for_those_that_peers_only_cannot_read`.

**Cost.** Relays that have once rebooted together cannot tell an object that all five have lost from an erased one, and only log it. An operator who changes buckets before the attachment is erased again is told that the object is missing.
