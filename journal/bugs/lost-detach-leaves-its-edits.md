# An admin whose detach lost a race left its edits on the old board

**Found by** the simulator's [teams' histories](../teams-histories.md), in seed 2099.

**How it showed.** Two admins detached one board at once. The loser had a saved edit on the old board and could write on the winner's, but the edit never got there.

**Cause.** A device has one job for each old board. The news of the move, and each edit, only asked that job for another pass. The loser's job was giving up its own group, and ended without one.

**Fix.** A failed detach of a board that has moved is followed by an ordinary pass. The call still fails with `moved`, however that pass ends.

**Cost.** The loser's call reports its failure one pass later.

**Test.** `an_admin_whose_detach_loses_a_race_takes_its_edits_to_the_winners_board`.
