# One postponed edit held up later ones while two relays were up

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A member's `board set` exited with 3 although two relays could have saved it.

**Cause.** Postponed edits waited for a sync, which needs three relays.

**Fix.** They wait for the same reading as any edit, which makes do with the own relay when there is no majority.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: the end of `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed_and_still_takes_effect`.

**Cost.** Nothing that we could measure.
