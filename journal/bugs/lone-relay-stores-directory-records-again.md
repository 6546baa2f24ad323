# A lone relay stores a directory's record again at every resend

**Open.** We noticed it in the simulator while large edits were made to pass through one relay.

**How it showed.** With four relays down, a device was renamed. Its relay then took 37 or 38 more records in every five minutes. Nothing is lost, but a directory is never trimmed, and a relay takes only 200,000 records a month from its user. One waiting record would use those up in 18 days.

**Cause.** A device sends a record again until it is saved. `take_again` finds repeats only of edits and chunks, and `submit_keys_mail` does not call it.

**What would do it.** Directories' records could go through `take_again` too. That has to be fitted to the count of copies that are allowed past a quota, and to marks that cover only a record's first bytes. There was no time to try it.

**Test.** `one_relay_stores_a_directorys_record_once` is expected to fail.
