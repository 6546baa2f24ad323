# A device that waited for a member never used a valid invite link

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** An editor's recovered device was waiting for a member, and was given a good link. The join never ended until the app was restarted.

**Cause.** The device's one guest was its recovery key's, which had no seat. A link got a guest only if there was none.

**Fix.** [Each way in has its own guest](member-new-device-never-joins-older-group.md). Those without a seat all ask for their Welcomes, and the first that can commit acts.

**Test.** `a_device_that_waits_for_a_member_uses_a_good_link_after_a_dead_one`.

**Cost.** One more request for a Welcome at each retry, for each further way in.
