# A revocation from before the upgrade never reached the groups

**Found by** a model tester of 6dba9c2, whose part was operations.

**How it showed.** A device was revoked under 0.3.0 by a device that had no seat in one of its groups. After the upgrade the stolen device still read and wrote there.

**Cause.** Relays planned to carry a revocation only when its record was added. The migration noted old seats, but looked for no old revocations.

**Fix.** Each store is searched once, 256 topics at a step, and every directory with a standing revocation is planned like a new one (`owner/upgrade.rs`). The search has its own marker, since stores of 0.4.0 have
already run the migration of seats. It moves only after a step's directories have been read, so a crash skips none. It also finds the [disputed revocations](member-disputed-revocation-keeps-seat.md) that 0.4.0 left.

The same kind had a second case: a round that began before its node had noted all old seats could miss a group. Such a round is now repeated when that migration ends. That list is in memory,
so a restart within the migration leaves it to the user's last round, ten minutes after the first.

**Cost.** One lookup for each user, once, off the main thread and at most 1,280 topics a second. A finished migration is now remembered, and no longer read at every tick.

**Test.** `a_revocation_that_an_earlier_release_stored_is_carried`, in `crates/sim/tests/membership/seats.rs`. The older test of the seats' migration deleted tables under running nodes, and now restarts them as an upgrade does.
