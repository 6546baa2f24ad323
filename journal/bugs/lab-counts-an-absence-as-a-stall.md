# The lab counted a person's absence as a stall

**Fixed.** `workday` showed single stalls of up to 15 s on a calm day, which the README listed as a known issue. The product had no part in them. A model tester found the cause.

A person in the lab waits until nothing is unsaved before going offline. The writer raised that count and the recorder lowered it, but the first edit of each idle group is made in set-up, by no writer.
So most counts began below zero, and people left with an edit in flight. It was saved when they came back, and their whole absence counted as a wait.
The stalls of up to 92 s in [a tenth of the peak](../a-tenth-of-the-peak.md) fit absences with a mean of 30 s, but we have not run that again.

The recorder now raises the count when an edit first enters the record, whoever names it. The same kind of error was left in one more place: a person gives up after 3 s, which happens while a relay is silent.
So the record also has each absence, and a wait leaves out those that lie within it and began with the edit unsaved. An absence after the save excuses nothing.

People now rarely leave with an edit in flight on a calm day, which the bug had been testing by accident. They still do in a fault.

Tests: `an_edit_that_no_writer_made_does_not_hide_one_that_is_in_flight`, `an_authors_absence_is_no_wait_unless_the_edit_was_saved_before_it`.
