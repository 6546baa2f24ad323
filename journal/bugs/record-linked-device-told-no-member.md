# A newly linked device was told that it was no member of its maker's groups

Found by a model tester of 6dba9c2, who recorded clients' requests under load.

**How it showed.** With ordinary delay on the links and the maker online, 8 to 24 of 160 syncs of a new device failed as `NotMember`. It joined those groups a moment later.

**Cause.** The maker carried the code's handover, which took the code's seat before the new device had its own. The device treated that like a dead invite link, and ended the sync.

**Fix.** [A dead way in ends alone](member-new-device-never-joins-older-group.md). The sync goes on, and the device asks for a seat again. Only a refusal of the device itself ends the sync at once.

**Test.** `a_linked_device_is_never_told_that_it_is_not_in_its_makers_groups`.

**Cost.** In that race, one more request for a seat.
