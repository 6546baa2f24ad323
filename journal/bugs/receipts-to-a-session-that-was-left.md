# An edit's receipts go to the session that its author has left

**How it showed.** In one of 400 simulated runs with three typists, an edit was seen at once and saved only after 2.5 s, with no fault. Later edits waited behind it.

**Cause.** The device had just moved to its owner's node, and sent the edit again there. The first copy came a moment later, through the other node. Each was alone in its batch, so the two had the same root.
The origin let the newer batch take over, with only its own author, which was the closed session. The device got its receipts when it recalled the edit.

**Wrong guess.** That the edit waited for witnesses, since a guest had been removed a second before.

**Fix.** A batch that takes over keeps the earlier one's authors.

**Test.** `a_copy_from_the_last_session_that_arrives_late_takes_no_receipts_from_the_new_one`
