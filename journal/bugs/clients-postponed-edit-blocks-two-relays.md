# One postponed edit held up later ones while two relays were up

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** A member's `board set` exited with 3 although two relays could have saved it.

**Cause.** Postponed edits waited for a sync, which needs three relays.

**Fix.** They wait for a sync until halfway to the deadline, and then make do with the own relay, as any edit does without a majority. A deletion of a key that this relay does not show stays postponed, holds up nothing, and is dropped by a later edit of its key.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: the end of `an_edit_of_a_board_that_could_not_be_read_is_not_confirmed`.

**Cost.** Nothing that we could measure.

The first attempt made do with the own relay at once. An existing test then lost a newcomer's edits in two runs of three: a stale relay is cut off for a moment while the others start, so the edits were made on an old board.
