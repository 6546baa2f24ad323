# A pardoned device that had been off never asked for its seats

**Found by** a model tester of 230106d0.

**How it showed.** A laptop was off while a thief revoked it and its user pardoned it. It then left all eight groups and stayed out.

**Cause.** The device asked for seats only at the moment when its best pardon changed, and only in groups from which it then knew itself removed.

**Fix.** `group/reclaiming.rs` goes by what is true now: a device with a pardon asks wherever it has lost its seat and its user has stayed. That includes groups which it has cleared.

**Tests.** `a_pardoned_device_gets_its_seats_back_though_it_was_off_or_had_cleared_the_group`.

**Cost.** If the user has since left such a group, the device asks once more at each start, and is refused.
