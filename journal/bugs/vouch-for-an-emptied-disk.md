# A node took a vouch for a disk that had no votes

**Found by** a model's review of 230106d0, by reading.

**How it showed.** In the simulator a vouch for a wiped disk let another wiped node recover without a vote that had helped to choose a change.

**Cause.** Only the manual warned of that. Shards that were erased and then given back were not ignored either.

**Fix.** The disk notes the shards that it began without or has handed over, until it has their votes again. A vouch for those is ignored, and logged. A restored disk still cannot be told from an intact one.

**Test.** `a_vouch_for_an_emptied_disk_counts_for_nothing`.

**Cost.** None.
