# A repeated revocation succeeded unconfirmed

**Found by** a model tester of 230106d0.

**How it showed.** With two relays up, `device revoke` exited with 3, and the same command then with 0. The thief later revoked the revoker.

**Cause.** Equal revocations have one hash, and the device kept one waiting change for each hash. The second change had no part for the confirmation.

**Fix.** A confirmation, and the mail that carries it, are parts of every change that has asked for the revocation. A call that finds it confirmed publishes that confirmation again.

**Tests.** `no_call_succeeds_without_a_majority_by_being_repeated`, `a_repeated_revocation_ends_with_the_first_even_across_a_restart`.

**Cost.** None. Old rows are read unchanged, since an `Option` is encoded like a short list.
