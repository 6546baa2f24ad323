# A relay that had been off took all relays for restored

**Found by** a model tester, by reading. A script confirmed it.

**How it showed.** One relay was off while three others rotated their keys. For 90 days it then took epochs that a member had forged with the retired keys.

**Cause.** It counted four new lives, its own included, and that is what a restore of all five looks like. Leaving out lives under new keys would not do, since operators rotate after a break-in, and reboots in turn also make new lives.

**Fix.** A node that has no such doubt says so when a peer recovers, and two of them dispel the doubt. A disk that was unproven or lost is itself sure only by two such peers, or after 90 days. So after a true restore nobody is.

**Tests.** `nor_does_a_relay_that_was_off_while_three_others_changed_their_keys` and `a_relay_that_starts_late_after_a_restore_of_all_takes_it_back`.

**Cost.** One small message for each page of a recovery, once `safeguards` is on.
