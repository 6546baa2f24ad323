# An admin who had been away let a removed user back into a detached board

**Fixed.** A model tester found it with random changes by two admins on five local nodes, on a board that release 0.8 had detached.

An admin hired someone, removed that user from the detached board, and later gave it another role in the space. When a second admin's device returned, it added the user to the board again, and the user read what had been written since its removal. Release 0.8 did so at the change of role already.

**Cause.** Before version 7 of the rules, a device [estimates](../deriving-a-followers-rights.md#beside-release-08) what a follower has inherited. It merged all the epochs that it had read about a user, and kept the least role and the last date. So the hiring seemed to have come after the removal.

**Fix.** Only an add or a removal in the space moves that date.

**Test.** `also_if_an_admin_who_was_away_reads_its_hiring_and_its_new_role_together`.

**Cost.** None. Dates count whole seconds, so a device that changes the role itself can still misjudge a removal that came in the same second as the hiring.
