# A saved offline `board set` was repeated over later values

**Found by** a model tester of the fixes after 0.6.0, on the real programs.

**How it showed.** A command on another group saved Bob's offline edits. Alice synced, and then set or deleted those keys. Bob's next `sync` silently undid her edits in 3 of 3 runs, for up to 9 of 14 keys.

**Cause.** The row that the `set` left took every winning value but its own for a rival, even a deleted one. Alice's edits followed the older value that had won, so nothing showed that she had Bob's.

**Fix.** We undid [the retry of an offline `set`](offline-set-loses-to-an-older-value.md), which no release had.

**Test.** `a_saved_offline_edit_is_not_repeated_over_later_ones`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** The bug that the retry mended is open again.
