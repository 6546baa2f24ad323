# Not reproduced: a removed writer's unsaved edit appears minutes later

**Found by** the audit, which saw such edits [up to 211 s late](../enforcing-a-removal.md#an-unsaved-edit-that-came-211-s-late). The explanation was that the author had been added and removed again, and that the second removal's fences covered the edit.

Two scripts did not bear that out. In one the edit lay in a liar's story, and in the other at a relay that was cut off. Both times it stayed out. By the code it should: a record is judged by the removal that ended
its own epoch's right, and later fences do not count for it. An author that is added again before it has heard of its removal sends the edit again in the new epoch, which would look the same in the audit's record. We have not confirmed that either.

**Test.** The second script is `a_pending_edit_stays_out_when_its_author_is_added_and_removed_again` in `crates/sim/tests/edits/evidence.rs`. It passes.
