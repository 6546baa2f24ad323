# A half cut-off owner stopped every add

**Found by** a model tester of 230106d0, among random lasting cuts.

**How it showed.** One relay was down. A second one's owner of the group reached only a third relay, and not its own relay's owner of the new user's directory. No add committed until the cut was healed.

**Cause.** Without its own directory, that owner assents on the word of three other relays, and it heard only one. It answered that one's questions, so it was never silent, and three assents were too few.

**Fix.** A relay that holds three assents and no proof sends them to a peer that answers without one of its own. They are signed, and the rule for assenting is unchanged.

**Test.** `a_user_is_added_although_the_fourth_owner_reaches_only_one_relay`.

**Cost.** One more message for each such answer, while a vote waits.
