# A move closed a restored attachment to later members

**How it showed.** A model tester of 230106d0 found it. After the restorer's removal and a move at each relay, a file on the board could not be read.

**Cause.** An heir reads the disclosure again, and asked whether its author may write now.

**Fix.** It asks whether the author could write in the record's epoch. Fences play no part: only a lying relay could slip in a later record, and that could hand out the file itself.

**Test.** `they_are_after_the_restorer_is_removed_and_every_shard_is_moved_or_refilled` in the simulator.

**Cost.** None.
