# A second change of token keys stalled a device

**Found by** a model tester of 0.6.0, who saw the package stall for 20 s.

**Cause.** The pause between requests for a token doubles while the device is offline. Only an answer that came while it was online made it short again, and with a long-lived token none did.

**Fix.** Getting online does that.

**Test.** `a_change_of_keys_is_not_held_up_by_the_pauses_of_an_earlier_outage`. The tester's run on real relays was not repeated.

**Cost.** None.
