# Two writers computed different snapshots after a relay changed its key

**Found by** seed 95078859 at commit 62f503c5. It delayed the trim.

**Cause.** Only one writer had the new charter. The other kept a fence under that key as a waiting record.

**Fix.** The notice [names the keys that its fold knew](../reading-afresh.md#the-keys-that-a-fold-knows).

**Test.** `writers_agree_on_a_snapshot_though_only_one_knows_a_relays_new_key`.
