# In the SDK an undo erased a colleague's edit

**Found by** a model tester of 230106d0.

**How it showed.** Ann set a key, Bob set another, and Ann's undo deleted his for everyone.

**Cause.** Merges had no origin, and `yrs`'s `UndoManager` tracks exactly such transactions.

**Fix.** Merges have the origin `tessellate`.

**Test.** `an_undo_by_the_library_is_an_edit_like_any_other` in the end-to-end tests.

**Cost.** None.
