# Three relays with failed buckets could not restart to take new ones

**Found by** a model tester, between 0.6.0 and 0.7.0.

**How it showed.** Each one's `rolling-restart` waited for the other two.

**Cause.** A restart waits while two other relays cannot serve their blobs, even at a node that serves none itself.

**Fix.** Such a node no longer waits for others' buckets, and nor does the wait that follows a restart.

**Test.** `others_failed_buckets_hold_up_only_a_node_whose_own_still_serves`.
