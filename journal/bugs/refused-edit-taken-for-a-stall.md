# The lab takes a refused edit that counts after all for a stall

**How it showed.** In `scripts/mixed-releases` an editor stalled for 10.6 s on a quiet machine, while every edit was seen within 0.1 s.

**Cause.** We have the history of a like stall of 6.6 s. The edit was made 0.4 s before its author's removal, and was refused. A removed device asks whether its refused edits count, after 0.5, 2.5 and 10.5 s and in each new session.
One answer showed that this one did, and the lab took all that time for a wait. The 10.6 s fit the third question, but that run's history was not kept.

**Wrong guess.** That an edit waited for witnesses to show what it builds on. A script that restarts a node under three typists had one wait of over 2 s in 400 seeds. That was [another bug](receipts-to-a-session-that-was-left.md).

**Fix.** A removed author's wait ends with the refusal. A late refusal is still a stall, and so is a refusal of anyone who was owed saving.

**Test.** `a_refusal_ends_the_wait_of_a_removed_author_and_of_no_other`
