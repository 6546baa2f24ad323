# An offline `board set` lost half the time to a value from before it

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob set a key offline, without having read Alice's value. His later `sync` exited with 0, and hers stayed for 22 of 42 keys.

**Cause.** Only the command that made the edit checked whether it had lost, and one that exited with 3 left nothing for the next. We had [chosen that](client-unset-offline-exits-0.md), but the manual promised otherwise.

**Fix.** Such a `set` is also stored as a contested edit, whose rivals are all unread values. The next command that syncs the board makes it again if it has lost to a value whose author had not seen it. No other command waits behind it.
An `unset` is left as it was, since it would delete a value that its user never saw.

**Test.** `an_offline_edit_replaces_an_older_value_that_its_device_had_not_read`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** Values have no dates. So the edit now always replaces one that another member wrote while it waited, where that happened half the time.
