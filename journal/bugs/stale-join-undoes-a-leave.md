# A join that had waited undid a leave

**Found by** a model tester, before the release of 0.7.0.

**How it showed.** A join by a link waited in a backup, or on a phone that was offline. The user joined and left meanwhile, and was put back in when that store came online.

**Cause.** [Version 5](leaver-cannot-use-open-link.md) lets a leaver return by an intent that names a later epoch. But a joiner signs only once it has followed the link's seat to the newest.

**Fix.** The roster keeps the date of each leave. The device refuses a join that was asked for before it, unless it knew of the leave or had asked for it first.
A device outside the group has only its clock to go by. The first fix compared dates, and a model tester showed that a slow clock then barred every fresh join, even by a link that was made after the leave.
So the device compares the join's age by its own clock with the leave's age by the agreed date, and a link from after the leave is never stale.
A clock that is set while a join waits can still misjudge it. If that refuses the join, the next call succeeds.

**Tests.** `crates/sim/tests/membership/leavers.rs`.

**Cost.** Five more bytes in the roster for each leaver that it remembers, and in the store for each waiting change.
