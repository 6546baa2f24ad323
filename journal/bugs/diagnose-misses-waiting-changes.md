# A diagnosis was empty while changes waited

**Found by** a model tester of 230106d0.

**How it showed.** Ten of an editor's 70 renames waited for its allowance, and `diagnose()` had no finding.

**Cause.** It never looked at changes.

**Fix.** Each group with a waiting change has a finding, as do the user's devices. It is `busy` if the allowance is the cause, and otherwise `saving`.

**Tests.** `changes_that_wait_for_the_allowance_are_diagnosed`.

**Cost.** None.
