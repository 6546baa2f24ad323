# One request to create a group exhausted five relays' memory

A model tester of 6dba9c2 found it while reviewing the relay.

**How it showed.** A first epoch of 197 KB asked each relay for 26 GB.

**Cause.** mls-rs takes memory quadratic in a crafted tree before it checks a signature. The rule that a new group has one leaf was checked afterwards, and the value had gone to the peers by then.

**Fix.** A new group's GroupInfo may have 2 KiB, also in a reset. A first epoch goes to the peers only after it has been validated, unless it is signed and has at most 4 KiB. The nodes' peak in the case is now 29 MiB.

**Options.** Validating every first epoch before passing it on adds a job to each creation, and stops nobody who sends to all five. Its shift of a millisecond also failed `a_crowd_goes_home_a_few_at_a_time`, which wants one of twelve random waits of up to 25 s to end within 8 s. Nine seeds of ten met that. The test was left as it is, and small values keep their timing.

**Test.** `mls_rs_never_sees_a_new_group_that_is_larger_than_one_leaf_could_be` in `crates/group`, and `an_invalid_first_epoch_reaches_no_other_relay` in `crates/relay/tests/hostile`. Both were written with the fix.

**Cost.** A group that is created with many members is validated twice in a row, and not side by side.
