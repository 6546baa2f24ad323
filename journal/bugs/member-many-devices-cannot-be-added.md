# A user with a few dozen devices could not be added

Found by a model tester of 6dba9c2, in the part on members and devices.

**How it showed.** Adding a user with 24 devices in a chain was refused, as a record over 64 KiB. That user's own new groups seated one device, and said nothing.

**Cause.** An add held a package for every device, each with its whole credential.

**Fix.** An add takes as many as fit, with the recovery key. The rest go to a further wish of the same change, which names the last id that was tried, so that a bad package cannot make it loop.

**Test.** `a_user_whose_devices_fill_more_than_a_record_gets_a_seat_for_each`.

**Cost.** One lookup and one epoch for each further 64 KiB.
