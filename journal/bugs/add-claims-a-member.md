# `group add` said that it had added a member whose role it left alone

**Found by** a model tester.

**How it showed.** `group add GROUP BOB CAROL --role admin`, with Bob an editor, said that Bob "was added, but one of its devices has no seat" and exited with 0. He was still an editor.

**Cause.** The command took any user that was both left out and a member for one that had been added in part.

**Fix.** It compares roles. A user who lacks the role that was asked for is left out, and the command exits with 1. One who had it before is named as such.

**Test.** `an_add_does_not_claim_a_member_that_it_left_as_it_was`.
