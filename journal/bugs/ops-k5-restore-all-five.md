# After all five relays were restored, nobody sent the lost edits again

**Found by** a model tester of 6dba9c2, who was given the operator's tools. The manual described it.

**How it showed.** Alice still had her later edit. Her `board show` and Bob's both exited with 0, and only hers had it.

**Cause.** An own edit leaves the outbox with its third receipt, and another's record is dropped once three witnesses hold it. After that a device has only the merged state, and never looked whether relays still had the records.

**Fix.** A sync now notices the loss in two ways. No witness holds a head that was confirmed, or an own edit that has left the outbox has not come back (`board/echoes.rs`). The second is for a command that exits before
any witness confirms its edit. A writer then publishes its whole board in a new stream and rebuilds from the relays, since its streams and heads would otherwise never again match a snapshot's.

| Option | Why not |
|---|---|
| Keep every record, to hand it in again | It doubles each store, for a disaster. |
| Read the board afresh first, and publish only the difference | The only copy of the edits would have to outlive the rebuild and any crash in it. The outbox already does that. |
| Treat own echoes as kept records | They would be stored twice for 16 s on every edit's path, and meet the rules for doubtful records. |

**What is left.** A viewer cannot publish, and attachments are not uploaded again.

**Tests.** The last two in `crates/sim/tests/edits/synced.rs`.

**Cost.** One small row for each board, written about twice in 16 s while the device edits. After a loss each writer that noticed uploads the board once, and its app gets `reset`.
