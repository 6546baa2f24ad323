# A board said for minutes that a relay claims more, after it had stopped

**Found by** a model tester, as a lead. A minute after the last fault of a relay that told two stories, boards still said that it claims more.

**Cause.** Only a fresh answer ends a claim, and the waits between questions doubled up to the idle check of ten minutes. So a claim could outlast its relay's word by as long as it had stood. The simulator's devices check idle boards every 20 s, which hid that.

**Fix.** The waits stop doubling at 30 s.

**Test.** `a_claim_that_has_stood_for_minutes_ends_soon_after_its_relay_gives_it_up`.

**What is not proved.** The tester's run was not repeated. Its claim may also have been true, since relays can take minutes to copy a liar's further story. In a script with one such story, no sync had a claim 10 s after the heal.

**Cost.** Five signatures every 30 s for each open board with a claim.
