# No test reached the guard against another relay's orders

**Found by** a model tester, by reading.

**How it showed.** `only_the_relays_own_key_can_give_an_order` would have passed if a node had obeyed another relay. The guard itself was right.

**Cause.** The guard had moved from the trunks to `Orders::answer`, which that test does not run.

**Fix.** A further test gives a real node three orders under another relay's key.

**Test.** `another_relays_key_may_ask_for_endorsements_and_give_no_order`.
