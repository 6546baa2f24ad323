# The purge of a detached board erased saved work that had not moved

**Partly fixed.** A model tester found these with the command line and the npm package, on five local nodes. All take only plain use. The manual told admins to purge the old copy "once colleagues have been online".

| What was lost | Why |
|---|---|
| The whole board | `detach` and `purge` both waited for a majority. The purge committed first, and the failed detach then deleted its new group. |
| A colleague's file | The colleague closed its app once the file was saved on the old board, and before the second upload had ended. |
| A colleague's edits | It was added to the new board after its device had given up its pass, or it could only view there, or it stayed away. |
| A subdocument that was made offline | A pass copied the reference, whose `guid` names another board in the new group. |

**Cause.** Each pass had its own triggers and its own idea of what to copy, and a purge knew nothing of moves.

**Fix.** [One comparison](../nothing-is-left-behind.md) drives every pass. A purge is signed only after a last pass of its own has found nothing left, and is refused if the board is still being detached or its user cannot write on the new one.
A pass that lacks the right to write is kept, and runs once the device has that. Subdocuments are compared in turn.

**Tests.** In `crates/sim/tests/edits/spaces/left_behind.rs`: `a_purge_first_brings_over_the_saved_work_of_a_colleague_who_stays_away`, `a_purge_and_a_detach_that_both_wait_leave_the_board_whole`,
`a_colleague_who_is_added_later_brings_its_work_along` and `a_subdocument_that_was_made_offline_comes_along`.

**Cost.** Every purge now syncs the index before it is signed, and that of a moved board syncs both boards too. The first purge of a board that release 0.8 detached uploads its files again.
An admin who is not on a private board cannot purge its old copy. A waiting purge whose admin is demoted fails as `superseded`, where it was `not-allowed`.

**What is left.** An edit that is saved on the old board between the last pass and the purge's commit still goes with it, unless its author's own pass is quicker. Only a fence at relays could end that.
`an_edit_that_is_saved_on_the_old_board_after_its_purge_was_signed_arrives_too` is expected to fail. A device of release 0.8 purges without the check.
