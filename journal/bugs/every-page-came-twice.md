# After one repeated fetch, every page came twice

Seed 160027524 at c82da240, with no liar. A reader on a narrow line caught up at half speed.

**Cause.** A fetch was answered although a restart had made the device ask again. The first page led to the next fetch. The second was taken for a useless answer to that, and so it was sent again.
Two fetches then stayed under way. A timeout under load starts the same, and doubles the backfill just when a relay can least afford it.

**Fix.** A page that begins before what the pending fetch asked for is no answer to it. Its records are taken, and the wait goes on.
Counting unanswered fetches was rejected, since one lost page would leave the count wrong for the whole session.

**Test.** `a_page_that_comes_twice_does_not_make_later_ones_come_twice`
