# A member could not save at two relays that missed its add

A model tester of 6dba9c2 found it, while testing the core. Two relays were down while a member was added, and then were the only ones up. Its edits waited until an older member or a third relay came.

**Cause.** Those relays do not know the member. A device carried to a stale relay only the epochs that it had entered by a commit, and so not the one that seated it.

**Fix.** A device that joins while its relay hears from at most two others fetches the certified epochs that led to its seat, 16 at most. A sync waits for that, or a single command would end first.

**Options.** Every newcomer could fetch them. But the epoch that adds 2,000 devices has megabytes, and each would download it. With one relay missing, any two include one that knows the member.
The Welcome alone will not do, because a relay enters epochs in order and needs their bodies.

**Test.** `stale_relays::a_member_saves_edits_at_two_relays_that_missed_its_add`.

**Cost.** Up to 16 epochs for each device that joins during such an outage. Since a [later fix](fixcore-carry-with-one-node-down.md) it fetches just those that the two have missed, however many.
