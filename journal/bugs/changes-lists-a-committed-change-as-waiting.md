# `changes` listed a committed change as waiting

**Found by** a model tester of 230106d0.

**How it showed.** Another member had committed a leave, and the leaver's `changes` went on saying `waiting`, with exit code 0.

**Cause.** The command asked no relay.

**Fix.** If any change is waiting, it first syncs those groups. Without a majority it exits with 3. At first it gave a note and 0, which means that the answer is up to date.

**Tests.** `the_command_line_learns_of_an_outcome_before_it_lists_a_change`.

**Cost.** With no relay in reach and a change waiting, it takes 5 s and exits with 3.
