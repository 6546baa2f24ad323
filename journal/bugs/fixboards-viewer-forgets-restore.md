# A viewer forgot that it held what restored relays had lost

**Found by** a model tester of the fix that lets a viewer supply such edits once it is made an editor.

**How it showed.** The viewer ran `board show` after all five relays were restored, and was then made an editor. It never sent the lost edit, and its own later edit of that key showed for nobody else.

**Cause.** The device noted the loss only in memory, and stored a place in the logs that agreed with the restored relays.

**Fix.** The note is a row, which goes when the board is rebuilt.

**Test.** `a_viewer_that_reads_restored_relays_before_it_is_made_an_editor_supplies_what_they_lost`, in `crates/tessellate/tests/end_to_end/durability.rs`. The simulator's script restarts the viewer too, and did not show it, for a reason that we did not find.
