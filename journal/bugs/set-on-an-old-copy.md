# Commands edited a detached board's old copy in vain

**Found by** a model tester of 0.8.0. A colleague's script went on with a detached board's old id. `board set`, `unset` and `rename` exited with 0, and the new board often kept its earlier value or title. `watch` showed nothing more.

**Cause.** The old copy lacks the new board's values, so its edits reach that as concurrent ones. No command looked for the move.

**Fix.** All four fail, and name the new group. An edit that was postponed before the move goes over to the new board, which has the same Yjs ids, and is compared with that.

**Cost.** Such a script stops until it has the new id.

**Test.** `a_command_that_would_edit_or_watch_the_old_copy_of_a_detached_board_names_the_new_one`.
