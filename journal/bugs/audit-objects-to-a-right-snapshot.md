# An audit objects to a snapshot that has lost nothing

**Open.** **Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** With plain commands of commit 53958397, devices warned that "a snapshot has lost something", and objected. That happened in 3 of 44 teams without faults, and in 2 of 25 with kills and wipes.
One history repeated it three times of three. The tester's exact model found nothing lost. An objection makes the devices that started from a snapshot read the board again.

**Cause.** It is not traced. Four of the five histories remove an attachment, share the board and then save a version, but a short scene of just that did not object.
The [audit](../auditing-snapshots.md) gives the same warning for a wrong snapshot and for one that releases a held attachment, so first log which it is.

**Fix and test.** There is neither. The simulator's check for such objections has not met it.
