# Repeated intents passed every quota and the reserve

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** One intent, sent again and again, stored 110 MiB at each relay under quotas of 2 MB.

**Cause.** Intents were exempt, so that a full group can still change its members. The pool's shares bounded only new ones, and only between requests: all intents of one request were admitted against the same pool.

**Fix.** Intents are taken one at a time. A new one is counted and refused by no quota. A repeat is signed for where it lies. One that is not found there is stored on the terms of an edit, while the group's intents take under a 64th of its quota.

**The same mistake elsewhere.** Directories passed the reserve too, up to a user's whole allowance, and so did new intents, at 8 MiB for each group. Together they now get 8 MiB of it at each node, and after that only what removes or revokes. `directories_and_new_intents_take_only_a_share_of_the_reserve` shows it.

**Wrong guess.** Finding repeats is not enough alone. Two records with the same first 96 bytes hide each other, and the marks are lost with the cache.

**Test.** In `crates/relay/tests/hostile`: `an_intent_that_is_sent_again_is_signed_for_and_not_stored`, `one_request_of_many_intents_gets_no_more_than_their_share` and `spent_intents_take_nothing_from_the_reserve`.

**Cost.** Below its reserve, a relay that has restarted refuses a repeat, which is in its pool anyway. Once the share is spent, larger changes such as additions wait for room.
