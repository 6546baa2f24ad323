# Empty heirs called each other caught up

**Found by** a model tester who followed the operators' manual, and by reading the handover at the same time.

**How it showed.** All five relays drained a node, and the old nodes were paused. A replaced recovery key then started a device, the current one was refused, `group list` was empty, and boards were synced without saved edits.

**Cause.** A repair ended once a node had all that three other relays held. Five empty heirs had that at once. A keeper was waited for only if it had been heard by then.

**Fix.** A node stores which shards have moved to it and are still *unfilled*, and says so in its listings. Those do not count towards the end of another's repair. A shard is filled by its keeper, by three filled relays, or by an operator's `vouch`.
A node also gives no witness and no lookup for a shard while it is copying from that shard's last owner, however late that turns up.

**What lost.** The first fix ended a repair only once the node had the shard's votes. Votes travel faster than records, so two heirs with silent keepers could still be filled by three that had only their votes.
It also kept five relays that were restored from backups from ever syncing a board. Leaving unfilled peers out of "caught up" altogether would have held up trims and briefings at healthy relays.

**Test.** `heirs_that_have_caught_up_only_with_each_other_call_no_board_complete`.

**Cost.** While three or more relays' keepers of a shard are all silent, their heirs answer no lookup and sync no board, also of their other shards.
