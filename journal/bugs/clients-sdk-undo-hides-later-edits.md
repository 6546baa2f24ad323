# After an undo in an SDK app, browsers never showed its later edits

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** An app used `yrs`'s `UndoManager`. The undo was never sent, later edits were called saved, and Yjs hid them behind the gap for good.

**Cause.** The SDK sent only the transactions of its own `edit` call.

**Fix.** It watches the document. A transaction that commits outside the client's lock is queued, and submitted before any later call or turn. If the device may not write, it is kept as refused.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `an_undo_by_the_library_is_an_edit_like_any_other`.

**Cost.** One callback for each transaction, and one atomic read for each call.

Checking in `submit_edit` that the board has all that an edit builds on would turn later edits down, but it would miss an undo that only deletes, and undo would not work.
