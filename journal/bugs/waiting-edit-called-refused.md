# After a restart, edits that only waited for a seat were called refused

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** A recovered device waited for a member to seat it. After a restart `space.flush()` rejected with `refused-work`, and `discardRefused()` erased the edit.

**Cause.** The device took itself for uninvited whenever no sync was looking for its seat.

**Fix.** It is not uninvited while it has an invitation that relays have not denied, or a request for a seat that they have admitted.

**Test.** `an_edit_that_waits_for_a_seat_is_not_called_refused_after_a_restart`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** None.
