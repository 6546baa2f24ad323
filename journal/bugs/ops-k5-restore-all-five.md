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

**Attachments** were at first not uploaded again. A device now stores, with each, the author, stream and salt that its id stands for. Any writer can then send the same chunks under the same id, with the author's id
inside the plaintext. After a loss it asks witnesses about each one that it holds, and uploads only those that they lack (`device/lost_attachments.rs`). It also repeats the removals of attachments, which were undone.

| Option | Why not |
|---|---|
| Upload all that the device holds, without asking | Each writer would send up to 256 MiB, and relays would store it all again against the quota. |
| Notice the loss only on the board | An attachment may come after the last edit that names it. So a writer also asks about its last upload, which is lost if any is. |
| Let a reader ask other members for what it cannot find | Both would have to be online at once. |

Our first version passed in the simulator and failed on the real programs, because `board show` exited before the upload. The doubt is therefore stored, and counts as unsaved work, for which `sync` waits.

**Viewers.** A viewer that was made an editor did not publish until its next sync. It now does so at once. To hand edits in as a viewer, it would have to keep every signed record, large edit and snapshot
for ever, since a backup may be of any age. That is a sixth relay, with all the deleted text, and a viewer that started from a snapshot never had the records. A model reviewer judged that to be a choice and no proof, for a fault that is not tolerated anyway, so it is a limit in the operations manual.

**Limits.** No device has stored what the id of an attachment from release 0.4 stands for. [Half an upload that was sent twice](repeated-chunks-pass-for-a-blob.md) once passed for whole.

**Tests.** The last three in `crates/sim/tests/edits/synced.rs`, and `restored_relays.rs` beside it.

**Cost.** One small row for each board, written about twice in 16 s while the device edits. After a loss each writer that noticed uploads the board once, and its app gets `reset`.
An attachment takes 60 bytes more in the store. Subscribing to an open board to which the device has uploaded one costs its own relay one more witness.
