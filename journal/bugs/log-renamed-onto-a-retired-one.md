# A device gave two logs one name, and panicked

**Found by** a model tester, with seed 64000473 among 500 fresh ones, before retired logs were released.

**How it showed.** `Cursor::confirm` drained more of a log's trail than there was.

**Cause.** A device takes on its relay's names for the logs that it has read, by exchanging names. Retired logs take no part in that, so a live log could get the name of a retired one. The device then looked up one of the two and changed the other.

**Fix.** No log takes a retired log's name. Where a relay has two stories, the family is no longer retired by then, and is renamed as before. Bringing the retired log back for the exchange would also work, and would let one relay's word move a log that a snapshot has settled.

**Test.** `no_log_takes_the_name_of_a_retired_one`.
