# Not reproduced: a removed writer's unsaved edit appears minutes later

**Found by** the audit, which saw such edits [up to 211 s late](../enforcing-a-removal.md#an-unsaved-edit-that-came-211-s-late). The explanation was that the author had been added and removed again, and that the second removal's fences covered the edit.

Two scripts did not bear that out. In one the edit lay in a liar's story, and in the other at a relay that was cut off. Both times it stayed out. By the code it should: a record is judged by the removal that ended
its own epoch's right, and later fences do not count for it. We then guessed that an author which is added again before it has heard of its removal sends the edit again in the new epoch.
A third script showed that it does not: it passes through its removal on the way, and the edit is refused. No promise is broken either way, since the edit was never saved and all boards agreed.

**Test.** The second script is `a_pending_edit_stays_out_when_its_author_is_added_and_removed_again` in `crates/sim/tests/edits/evidence.rs`. It passes.
