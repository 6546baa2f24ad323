# A newcomer never read a board whose snapshot was both confirmed and presented

**Found by** seed 51, once a heartbeat had grown by a byte.

**How it showed.** A newcomer went from relay to relay for a minute, and loaded no snapshot.

**Cause.** A sole writer confirmed its snapshot just as it added the newcomer, and only one relay counted that. The snapshot was then presented too.
The newcomer passed over the presentation because it had the confirmation, for which it found no second voucher.

**Fix.** A presentation that needs no vouchers takes the place of one user's confirmation that does. A relay could have had that effect before, by leaving the confirmation out.

**Test.** Seed 51 fails without the fix and passes with it, if `spacing_for` leaves out its term for an overload. With that term the seed misses the race, and no script has it yet.
Relays now take a sole writer's confirmation of its [presented snapshot](old-newcomer-never-reads.md) after the add too, which `the_inviter_confirms_its_snapshot_once_no_earlier_writer_is_left` plays. So they should no longer disagree in this race.
Nobody has tried the same race where no admin presents the snapshot afterwards.
