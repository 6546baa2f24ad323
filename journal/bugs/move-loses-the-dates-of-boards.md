# A move dropped the dates of a shard's boards

**Found by** a model tester of 230106d0.

**How it showed.** Once all five relays had moved a shard, its boards had the date 0 or that of their titles.

**Cause.** A node that was filling dated nothing, and nobody told it the dates.

**Fix.** [The same as after an outage](outage-makes-old-edits-look-new.md), which also covers a refill.

**Test.** `boards_keep_their_dates_when_all_five_relays_move_them`.

**Cost.** As there.
