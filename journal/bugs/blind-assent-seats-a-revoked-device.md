# A relay that held a revocation could assent to the device's seat

**Found by** a model tester, by reading. No release had it.

**How it showed.** It was not run. A liar and two relays that missed a revocation assent to a seat. If their copies of the value are lost for 4 s, a relay that holds the revocation gives the fourth assent.

**Cause.** After `SharedInVain` from three relays, a relay assented to a value that it had never seen. Earlier code waited, unless that relay was silent altogether.

**Fix.** That is undone, and the message is gone.

**Test.** `a_change_commits_although_two_relays_get_everything_but_its_value` is expected to fail, and so shows that such a relay gives no assent. No test plays the liar.

**Cost.** [The stall](relays-that-lack-only-the-value.md) is back.
