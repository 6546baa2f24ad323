# `board set` exited with 0, and lost to a former writer's older value

A model tester of 56be720 found it while checking a record of clients' requests.

**How it showed.** Bob saved twelve keys and was removed. With three relays down, Carol set each with exit code 0, and Bob's value later won in 2 to 8 of them. All five relays held it.

**Cause.** A former writer's records wait until a majority confirms the evidence for them. Carol's device had read them and not merged them, so her edits were concurrent with his.

**Fix.** A command that has not synced also looks at a copy of the board with the waiting records merged. If its key differs there, `set` keeps the request for a later command and exits with 3, and `unset` exits with 1.
A request that was kept is not made without a majority while its key is contested in that way. Other keys are confirmed as before. Exiting with 3 whenever any record waits would have been simpler, but would have ended confirmed edits of most boards with a former writer during an outage.

An edit cannot simply build on such a record. That would make the record count, whether or not it was saved in time.

**Test.** `an_edit_is_not_confirmed_while_a_former_writers_value_may_yet_beat_it`, in `crates/tessellate/tests/end_to_end/unsaved_work.rs`.

This first fix [made some edits twice](set-applied-twice.md). That file has the present rule.
