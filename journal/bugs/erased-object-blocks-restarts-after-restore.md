# After a restore, one erased attachment blocked every restart

**Found by** a model tester, on the real programs. No release had it.

**How it showed.** All five relays were restored from backups that were older than an erasure. Each then called the others "bad bucket", and `rolling-restart` and `status --wait` never succeeded.

**Cause.** Every disk had a row for an object that no bucket had. A lost object was excused only if no peer had ever had its records.

**Fix.** After a restore, it is also excused if all four peers say that they lack it. Our first form counted any answer without it, and a model tester showed that peers whose buckets only failed then passed for lacking it. That holds only in the bucket that last had all of the node's objects, since the operator of a new one takes `status --wait` as leave to empty the old. The node goes on looking for the object.

**Test.** `restored_relays_do_not_wait_for_objects_that_all_have_erased` and `they_do_wait_for_those_that_peers_only_cannot_read`.

**Cost.** Relays that had once rebooted together could not tell an object that all five had lost from an erased one. An operator who changes buckets before the attachment is erased again is told that the object is missing.

## Only what the first comparison misses

That cost was a wrong answer, and lasted for the rest of the node's life. A model reviewer listed it.

**Fix.** What was erased after the backups is already missing when the node first compares its rows with the bucket. So the node notes the blobs that this comparison misses, and excuses no others. Shards that it gains later get one such comparison too.

**Tests.** `an_object_that_all_lose_after_a_joint_reboot_does_not_pass_for_erased` failed before. `one_that_was_erased_before_a_restore_stays_excused_after_a_restart` guards the notes.

**Cost.** One row for each blob that was missed, until it is erased again.

**What is left.** An object that all five buckets lose between their last comparison before a joint reboot and the first after it is still excused. Disks and buckets are then the same as after a restore, so a test of it would be `restored_relays_do_not_wait_for_objects_that_all_have_erased` with the opposite demand.
Telling them apart takes a trace of each erasure in the bucket, which backups from release 0.6 would lack. That was not built.
