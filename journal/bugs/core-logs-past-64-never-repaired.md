# A returning relay dropped logs and called itself caught up

A model tester of 6dba9c2 found it while testing the core.

**How it showed.** After 120 crashes during an outage, two relays copied 102 of a board's 120 logs and never asked for the rest.

**Cause.** Past 64 logs a peer must wait before it adds another. A log that had to wait was treated as out of reach, and left the claim.

**Fix.** A log that two relays offer needs no wait, since one of them is honest and has made it or has had it wait. Every saved edit is in such a log. One that a single relay offers stays claimed, is pulled again every 4 s, and counts among the topics to repair.

**Options.** Only keeping the claim would have taken about a minute for each log at 120. Holding back "caught up" for a log that one relay alone offers would let a liar stop all trims, by giving each honest relay some logs of its own.

**Test.** In `crates/relay/tests/hostile`: `logs_that_two_relays_hold_are_copied_without_a_pause` and `logs_that_wait_for_a_pause_are_not_forgotten`. Both were written with the fix.

**Cost.** Up to 65,536 remembered offers from each relay.
