# An editor on 0.6 never read a presented board after the absent writer was removed

A model tester found it in 3 runs of 3.

**Cause.** The newcomer was then the only second writer, and release 0.6 cannot start from an unconfirmed snapshot.

**Fix.** The presenter confirms its own snapshot once no other writer may read under it. A newcomer's confirmation would only have repeated it.

**Test.** `the_inviter_confirms_its_snapshot_once_no_earlier_writer_is_left`.
