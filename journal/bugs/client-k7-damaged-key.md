# One changed bit in a row's key hid an unsent edit

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** No command reported damage. The device's next edit built on the hidden one, exited with 0, and was shown to nobody.

**Cause.** A checksum is checked only for rows that a read finds.

**Fix.** The store holds a *census*: a count and a sum over the keys of all rows that cannot be had again. It is written in the same batch as they are, and compared at every start. The store's format is now 4, so that an older release cannot write past it.

**Test.** `crates/tessellate/tests/end_to_end/damaged_stores.rs`: `a_changed_key_of_a_row_that_cannot_be_had_again_stops_the_device`.

**Cost.** A look-up for each such row that is written, one more small row in each batch that adds or removes one, and a pass over their keys at the start.

A count for the outbox alone would be cheaper, but a hidden wish, key or refused edit is as bad.

## Damage from before the upgrade

The first census took whatever keys it found for sound. But a checksum of format 3 covers the row's key too, so the upgrade now reads every row but the chunks once. A row that fails is tried under each table's letter, since damage may have moved it into a table that relays can supply again.
Rows of earlier formats have no checksum, and a row that is wholly gone leaves nothing to check. The guarantees list both.

**Test.** `a_key_that_changed_before_the_upgrade_stops_the_device`.

## A device that had stopped could not export its other unsent edits

**Cause.** The only way to read a board was to start the device, which needs its keys and its whole outbox.

**Fix.** `Salvage`, in `crates/device/src/salvage.rs`, reads a store without a device. It merges every sound row of a board's journal, former copy, outbox and refused edits, so an edit of an open board survives damage to either of its two copies.
`board export` and `attachment get` fall back on it, and the package has `Tessellate.salvage`. We decided against opening the device in a mode for reading: damage to its keys would defeat that, and every call would need a second behaviour.

**Tests.** `a_device_that_has_stopped_for_damage_can_export_its_other_unsent_edits` and `unsent_work_outlasts_damage_to_any_other_row`. For the package, the two tests with "salvaged" in their names, in `web/tests/browser-store.test.ts` and `node-store.test.ts`.

**Cost.** None while the store is sound. A database that SQLite or LevelDB itself cannot open is still beyond it.
