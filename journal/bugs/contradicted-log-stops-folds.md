# One lie about a log kept an add from ending

**Found by** seed 731010610 at a308da35.

**Cause.** Once a relay has contradicted what a device had read of a log, the device does not enter that log by a snapshot's name for it, since the snapshot may be of the other story. That doubt lasted for the whole connection, although the device had long since read the log again.
So each fold tried to read the log from its start, which relays had erased. Release 0.6 then shared the board without a snapshot. Since a share now waits for its snapshot, the add waited until the device connected again.

**Fix.** The doubt ends for a head that the device has read up to, unless its relay has two stories of the log.

**Test.** `a_share_ends_although_a_lie_has_contradicted_a_log_in_the_same_session` in `crates/sim/tests/edits/entrances.rs`.

**Cost.** None.
