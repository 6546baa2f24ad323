# After a new epoch, every command stored a saved attachment again

**Found by** a model tester of the [fix for restarts](data-restart-stores-again.md). Release 0.4.0 has it too.

**How it showed.** An attachment of 20 MB was saved with two relays. After the others had returned and a member had rotated its keys, 150 short commands made it 152 MB at each relay.

**Cause.** A saved chunk is sealed to the same bytes after a restart, by a stamp that was stored only with its first two receipts. Under a new key that stamp is of no use, so each start sealed it afresh, and exited before the third receipt came.

**Fix.** The stamp is stored whenever a chunk is sealed. The [fix for orphaned snapshots](data-orphan-snapshots.md) needed the same rule.

**Cost.** One small row for each such chunk. Each new epoch can still add one copy while a third receipt is owed.

**Test.** `saved_chunks_are_sealed_only_once_more_in_a_new_epoch`, in `crates/sim/tests/edits/space.rs`.
