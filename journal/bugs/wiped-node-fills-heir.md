# A wiped node and an empty heir filled each other in

**Found by** a model tester who followed the operators' manual. It was a gap in [an earlier fix](manual-empty-heirs-vouch-for-each-other.md).

**How it showed.** Three relays stored an edit, a revocation and a new recovery key, and crashed. One came back with an empty disk and one with a new node whose keeper stayed down, beside the two relays that had missed it all.
Boards were then synced without the edit, the revoked device was listed as active, and the replaced key started a device. After a second replacement none of the user's keys worked.

**Cause.** Only shards that had moved counted as unfilled. The wiped node listed itself as filled, so the heir counted it among its three relays, and the wiped node then counted the heir.

**Fix.** A listing now says that its node is filled, *doubted* or unfilled. A node is doubted from a start on a disk that may have lost something until its repair ends, and an unfilled heir does not count it.
That covers an old copy and a reboot too, since an old copy looks like a reboot.

**What lost.** The tester proposed to call every node unfilled that knows of a loss. That misses an old copy after a reboot, and five relays that are restored from backups would wait for each other for ever.

**A regression.** A second model tester replaced two relays' nodes without their keepers, and rebooted a third. Those three then waited for each other for ever, with all five up.
So an heir that has copied all four other relays counts one that has only rebooted. It still does not count one that knows of a loss, since that and two silent keepers could hide what three relays stored.

**Cost.** An heir whose keeper is gone waits while one other relay is down and a third has rebooted, and so does that third. Changes already waited in that case.

**Test.** `an_empty_heir_and_a_node_that_has_lost_data_do_not_fill_each_other_in`, and `two_heirs_whose_keepers_are_gone_and_a_rebooted_node_fill_each_other_in_once_all_five_are_up`.
