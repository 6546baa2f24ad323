# With two relays, only four kept boards were read

A model tester of 230106d0 found it. Of twelve boards, four got a saved edit, and none emitted `refreshed`.

**Cause.** A reading in the background ended only with a sync, which needs a majority. So the first four boards kept all the places for five minutes.

**Fix.** Without a majority, a reading ends once the board has all that is in reach. Its check stays owed in the store, and is made when a majority is back, since the own relay may have lied about the others.

**Test.** `two_relays_keep_every_board_current_and_a_majority_is_asked_later`

**Cost.** Each such board is read, and emits `refreshed`, once more after the outage.
