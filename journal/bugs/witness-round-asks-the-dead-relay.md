# After a failover, a device asked the relay that it had just lost

**Found by** putting back a check that had been loosened. A model reviewer noticed that 16bc80f6 had raised the wait in `mail_is_witnessed_again_if_the_new_relay_holds_less_or_more_of_it` from 2 s to 10 s.

**How it showed.** With 2 s the test passed for its own seed, and failed for 6 of 12 others. A user's inbox and directory were then unwitnessed for over 2.5 s after a failover.

**Cause.** A round about mail asks the own relay and two others, drawn from those that the own relay calls reachable. Just after a failover that still includes the dead relay, so half of the rounds drew it and had to run out.

**Fix.** The relay that the device itself has just lost is drawn last. A liar gains nothing by that, since it decides only about itself.

**Test.** The same one, with 2 s again, and six seeds in place of one. It passed for 36 seeds of 36.

**Cost.** None.
