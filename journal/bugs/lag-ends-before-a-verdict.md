# A reader that had been behind was synced without a removed writer's saved edit

**Found by** seeds 560011044 and 560016181, the first with no liar. It was never released.

**Likely cause,** from the traces and the code. A board that had [fallen behind](../a-status-that-is-true-now.md) was called synced again as soon as it had read everything. But a removed writer's edit is merged only once witnesses have confirmed its fences. A sync waits for that, and the end of a lag did not.

**Fix.** Both use the same check. If a record still awaits its verdict when the lag ends, the board syncs afresh.

**The fix is not proven.** Both seeds play differently by now, and pass without it. So does `a_reader_that_was_behind_is_not_synced_without_a_removed_writers_saved_edit`, and so did a first script that held the edit behind a paste.
Their readers probably get a round of witnesses before the lag ends. A next script should hold those answers back.

**Cost.** One round of five witnesses, in that case only.
