# An editor on 0.6 never read a presented board after the absent writer was removed

A model tester found it in 3 runs of 3.

**Cause.** The newcomer was then the only second writer, and release 0.6 cannot start from an unconfirmed snapshot.

**Fix.** The presenter confirms its own snapshot once no other writer may read under it. A newcomer's confirmation would only have repeated it.

**Test.** `the_inviter_confirms_its_snapshot_once_no_earlier_writer_is_left`.

**What stays.** While the absent writer is still a writer, such an editor waits. Release 0.6 starts only from a confirmation that two relays vouch for, and it cannot be changed.
Relays could vouch for the presenter's own, but a statement of theirs does not say for whom it is meant, and their peers would trim by it. Or they could serve the old records, which is the leak.
So it fails closed, and the changelog has apps upgrade before the feature is turned on. No test in the repository can show it, since that takes the program of 0.6.
