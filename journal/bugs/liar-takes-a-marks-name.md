# A liar that gave a log the name of a mark stalled a newcomer at every relay

In seed 179038047, at 74df5da7 and 60a3a26c, a newcomer merged the same snapshot at relay after relay, fetched empty pages, and never caught up.

**Cause.** Its first relay had swapped the names of a log and of the mark that stands for retired logs. That left the cursor an entry under the mark's name.
A cursor retires nothing of which it has read another story, so it refused the true mark from then on, and seemed to be behind every relay.

**Fix.** A mark is always taken. Its name comes from its hash, so no honest log has it.

`a_mark_is_taken_although_a_relay_has_given_a_log_its_name` tests the cursor. There is no script of the whole.
