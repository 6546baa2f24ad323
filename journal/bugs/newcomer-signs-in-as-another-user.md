# A newcomer could read deleted content by signing in as another user

A model tester found it by reading the code, and showed it in the simulator.

**How it showed.** Its device was handed the retained records, an earlier snapshot and a removed attachment. A viewer could also object without limit in this way.

**Cause.** The right to read went by the device, and the time of joining by the session's user. Any user can certify any device, and a user with no seat counted as a founder.

**Fix.** Both go by the device's seat.

**Test.** `a_newcomer_gets_no_more_by_a_second_device_or_as_another_user` and `a_viewer_objects_once_whichever_user_it_signs_in_as`, in `crates/sim/tests/edits/trimmed/`.
