# An add that was asked for in an outage skipped its renewal

**Found by** a model tester of 230106d0. Three relays were down for 35 s, and the guest's store then held the secret.

**Cause.** Without a majority the wait for a renewal ended after 1 s, though the add could not commit either.

**Fix.** No timer ends that wait.

**Test.** `an_add_outlasts_an_outage_and_says_what_it_waits_for`

**Cost.** Relays no longer hold such an add, so its author must still run when the majority returns.
