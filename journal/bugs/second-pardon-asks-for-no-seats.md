# A second pardon asked for no seats

**Found by** a model tester of 230106d0.

**How it showed.** A device that had used the recovery key before pardoned itself, and stayed out for half of all users.

**Cause.** The device asked for seats only at the moment when its best pardon changed, and only in groups from which it then knew itself removed.

**Fix.** `group/reclaiming.rs` goes by what is true now: a device with a pardon asks wherever it has lost its seat and its user has stayed. That includes groups which it has cleared.

**Tests.** `a_device_gets_its_seats_back_at_each_pardon`.

**Cost.** If the user has since left such a group, the device asks once more at each start, and is refused.
