# One changed bit in a row's key hid an unsent edit

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** No command reported damage. The device's next edit built on the hidden one, exited with 0, and was shown to nobody.

**Cause.** A checksum is checked only for rows that a read finds.

**Fix.** The store holds a *census*: a count and a sum over the keys of all rows that cannot be had again. It is written in the same batch as they are, and compared at every start. The store's format is now 4, so that an older release cannot write past it.

**Test.** `crates/tessellate/tests/end_to_end/damaged_stores.rs`: `a_changed_key_of_a_row_that_cannot_be_had_again_stops_the_device`.

**Cost.** A look-up for each such row that is written, one more small row in each batch that adds or removes one, and a pass over their keys at the start.

A count for the outbox alone would be cheaper, but a hidden wish, key or refused edit is as bad. Damage that a store had before its upgrade is still sealed in, and a device that has stopped cannot export its other unsent edits.
The last is still open: `a_device_that_has_stopped_for_damage_can_export_its_other_unsent_edits` is marked as expected to fail. It needs a way to open a store for reading alone, which we did not attempt.
