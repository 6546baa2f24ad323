# A synced list lacked a saved board whose title was refused

**Found by** a model tester, once, around a restart of all five relays. That run is not traced, and this cause fits it.

**Cause.** A board without a title is listed once a writer's record proves it. The device asked its own relay once, and took an empty page for a disproof. A relay that is behind gives one, and no later sync asked again.

**Fix.** If two relays list the board, the device asks again after an empty page, and leaves a relay that keeps giving one. Each sync of the list also looks anew at boards that had no proof.

**Test.** `a_synced_list_has_a_saved_board_without_a_title_although_the_own_relay_gets_it_late`.

**Cost.** One page in each sync for each board that a lying relay has made up.
