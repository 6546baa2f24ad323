# A saved offline `board set` was called refused

**Found by** a model tester of the fixes after 0.6.0, on the real programs.

**How it showed.** Bob's offline edits were saved, and he was then made a viewer. His `sync` called them refused and exited with 1, in 2 of 2 runs.

**Cause.** The row that the `set` left outlived the saving. Where the edit had lost, its repetition was set aside as refused.

**Fix.** We undid [the retry of an offline `set`](offline-set-loses-to-an-older-value.md), which no release had.

**Test.** `a_saved_offline_edit_is_not_called_refused_after_a_demotion`, in `crates/tessellate/tests/end_to_end/unsent_edits.rs`.

**Cost.** The bug that the retry mended is open again.
