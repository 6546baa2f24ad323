# A vouch made an emptied disk pass for filled

**Found by** a model tester, by reading.

**How it showed.** An empty heir would count that disk's listing as one of the three that end its repair.

**Cause.** The acceptor ignored the vouch for emptied shards, but the owner marked all the named shards as filled.

**Fix.** It marks only those that the acceptor has taken.

**Test.** `an_emptied_disk_that_is_vouched_for_does_not_list_itself_as_filled`.

**Cost.** None.
