# A large edit was never saved with two relays

A model tester of 6dba9c2 found it, while testing data and storage. With three relays down, an import of 60 MB stopped at about 40 MB, and every later edit waited behind it.

**Cause.** Chunks stay in the outbox until a third relay signs. Every refusal, the rate limit's included, began a pass from the first of them, and asking after the saved ones used up the rate limit before a new one was reached.

**Fix.** One rule, `Entry::can_rest`: a pass skips an entry that is saved, that the own relay has signed for, while fewer than three relays can store. Skipping every saved entry was rejected on paper: a device that moves to two other relays must bring them what its new edits build on, and commands that exit at once would never settle anything.

**Test.** `space::two_relays_save_an_edit_far_larger_than_the_rate_limits_burst`. Its first version, with 3 MB, passed without the fix, probably since one question covers 64 chunks and that left too few to stall. It has 12 MB now.

**Cost.** None measured.
