# A member cannot save at two relays that missed its add (open)

A model tester of 6dba9c2 found it, while testing the core. Two relays were down while a member was added, and then were the only ones up. Its edits waited until an older member or a third relay came.

**Cause.** Those relays do not know the member. A device carries to a stale relay only the epochs that it entered by a commit, and so not the one that seated it.

**Not fixed,** and not attempted, for lack of time. A joiner could fetch and keep its own epoch and a few before it.

**Test.** `space::a_member_saves_edits_at_two_relays_that_missed_its_add`, expected to fail.
