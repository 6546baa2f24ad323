# A group that a fast clock had founded got no automatic versions

**Found by** a model tester of 0.8.0. A lone user made a group with a clock that was a year ahead, and overwrote a key for hours with the right one. The board had no version.

**Cause.** The first version is due an hour after the group's oldest key. A founder dates that key alone, and a lone device never rotates it.

**Fix.** A key that is dated in the future says nothing of the group's age, so the first version is due at once.

**Test.** `a_group_that_was_founded_by_a_fast_clock_gets_versions`.
