# A lone relay stores a directory's record again at every resend

We noticed it in the simulator while large edits were made to pass through one relay.

**How it showed.** With four relays down, a device was renamed. Its relay then took 37 or 38 more records in every five minutes. Nothing is lost, but a directory is never trimmed, and a relay takes only 200,000 records a month from its user. One waiting record would use those up in 18 days.

**Cause.** A device sends a record again until it is saved. `take_again` finds repeats only of edits and chunks, and `submit_keys_mail` does not call it.

**Fix.** Mail goes through `take_again` like edits, in a directory and in an inbox. It is done after a submission has been judged, so the count of copies past a quota still bounds those that the relay has forgotten.
A mark covers the record's header, and a match is compared whole.

Each repeat was still charged to the user's monthly allowance. A submission or a recall in a directory is now free if the relay holds all of it, and counts only against the rate.

**What is left.** A repeat of an edit, or in an inbox, is still charged, since a relay may store those again. A relay that restarts stores one more copy.

**Tests.** `one_relay_stores_a_directorys_record_once` and `one_relay_charges_a_directorys_record_once`. The second first renamed a device, as the first does, and passed without the fix: a name goes to the inbox. It now makes a link code.

**Cost.** One look-up for each submission to a directory.
