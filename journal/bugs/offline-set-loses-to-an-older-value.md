# An offline `board set` loses half the time to a value from before it

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob set a key offline, without having read Alice's value. His later `sync` exited with 0, and hers stayed for 22 of 42 keys.

**Cause.** Only the command that made the edit checked whether it had lost, and one that exited with 3 left nothing for the next. We had [chosen that](client-unset-offline-exits-0.md), but the manual promised otherwise.

**Still open.** We built [a fix](offline-set-loses-to-an-older-value.patch) and undid it. It stored such a `set` as a contested edit whose rivals were all unread values, and the next command that synced the board made it again if it had lost.
We had assumed that this command would also be the one to save the edit. Any command sends the outbox, so the row could outlive the saving by days. It then [overwrote later values](saved-offline-set-overwrites-later-values.md) or [was called refused](saved-offline-set-is-called-refused.md). It also [hung a leave](leave-after-offline-set-never-ends.md). The first of those is worse than this bug, in which two concurrent edits merge as Yjs merges them.

**What a fix needs.** A later value follows the winner, so the key's values do not show whether its author had the edit that lost. The rivals would have to be fixed when the edit is saved, perhaps by their places in the relays' logs. We have not tried that.

**Test.** `an_offline_edit_replaces_an_older_value_that_its_device_had_not_read`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`, is expected to fail. The older values have the highest client id, so they win in every run.
