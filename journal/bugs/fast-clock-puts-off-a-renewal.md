# A fast clock put off a renewal

**Found by** a model tester of 0.8.0, on the real programs.

**How it showed.** A sole writer deleted a value offline, with a clock that was a day ahead. For that day the guests of its open link got the value, although the clock had been corrected.

**Cause.** The renewal's schedule stored the device's best guess of the date, and never doubted it again.

**Fix.** Whenever the schedule is consulted, for an open board or a closed one, dates that have yet to come are moved to the present.

**Cost.** The wait counts from the correction and not from the deletion.

**Test.** `a_deletion_that_a_fast_clock_has_dated_is_renewed_in_time`.
