# A damaged row made an edit saved without what it built on

**Found by** a model tester, by reading. It has been played only in the simulator.

**How it shows.** An edit waits for another's record that one relay has. A row of the stored board is damaged, and that relay is gone. The edit is called saved, and no member can show it.

**Cause.** A damaged board is erased and fetched again. Its kept records went with it, so the edit waited for none.

**Fix.** A stored mark holds the edit back until the board has been read again. If the board then has all that it builds on, it waits for those records as usual. If a synced board lacks some, the edit is kept as refused. Waiting for good would hold up every later edit.

**Test.** `an_edit_whose_premise_a_damaged_row_has_taken_is_saved_only_if_relays_have_that`.

**Cost.** One more row is looked up when a board opens.
