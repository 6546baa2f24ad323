# Sign-ins that came together never ended, and kept strangers' changes waiting

**Found by** a model tester, in 0.8.0, after a large run in which about 6,300 users signed in at once and a tenth got their board.

**How it showed.** On five nodes that share one processor, 15 users with 320 groups each signed in together. In turn that took 88 s, and together nobody was in after 200 s. Of 400 users with 12 groups, 31 got in within 240 s.
A stranger's add did not commit meanwhile, and still had not 150 s after the crowd had gone.

**Cause.** A sign-in commits once in every group, and the device began all those at once. An owner admitted them all, since it counted only its jobs, and it is the main thread that fills.
Ballots then timed out in the queues and were repeated, each device asked about each group every second, and nodes answered every request in order, however old it was.

**Fix.** An owner has [places for ballots](../places-for-ballots.md), and a device that waits for one asks nothing. A device seeks a few seats at a time, and a late node drops requests for promises and votes after a second.
The 15 users are now in after 63 s and the 400 after 81 s, which is within 7% of what they need in turn. The stranger's newcomer has its board in 2 s.

**Cost.** A lone sign-in takes a further round of commits each time that its groups double beyond three. A relay that lies about its queue delays a change by 15 s more, and a seat by 60 s. `EpochReply::Queued` is new, and release 0.8 skips it.

**Tests.** `crates/sim/tests/membership/rushes.rs`. Each of the three mechanisms has one there that fails without it.
