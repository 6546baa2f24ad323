# A reader that had been behind was synced without a removed writer's saved edit

**Found by** seeds 560011044 and 560016181, the first with no liar. It was never released.

**Cause.** A board that had [fallen behind](../a-status-that-is-true-now.md) was called synced again as soon as it had read everything. But a removed writer's edit is merged only once witnesses have confirmed its fences. A sync waits for that, and the end of a lag did not.

**Fix.** The board syncs afresh when a lag ends. At first it did so only if a record still awaited its verdict, which left [a second way](relay-ends-a-lag-by-its-word.md).

**Test.** `a_reader_that_was_behind_is_not_synced_without_a_removed_writers_saved_edit` fails without the fix, which is the planted bug `lag-ends-before-a-verdict`. The two seeds play differently by now, so it shows this cause, and not that they had no other.

**Wrong guess.** Our first scripts passed without the fix, and we blamed an early round of witnesses. But each of the simulator's edits builds on earlier ones, so the edit that showed the gap had the removed writer's merged for its sake. The script now uses one that builds on nothing.

**Cost.** One round of five witnesses after each lag of over 2.5 s.
