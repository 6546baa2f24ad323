# A version that release 0.6 had begun was called saved, or dropped

**Found by** a model tester, with the npm package, in 9 of 9 and 4 of 4 runs.

**How it showed.** Release 0.6 began to upload a named version, and closed. After the upgrade `whenSaved()` and `flush()` resolved at once, even offline. If the maker had become a viewer, the version vanished without a report.

**Cause.** Release 0.6 kept only the unsent chunks, in the outbox. Both the wait and the setting aside of refused work looked for a whole stored blob.

**Fix.** The wait counts every draft. A refused version without a stored blob is set aside with its remaining chunks, and goes on under its old blob. The upgrade cannot make the blob whole, since the chunks that relays have taken are gone from the device.

**Tests.** `crates/sim/tests/edits/versions/upgraded.rs`, whose device stores the version as release 0.6 did.

**What stays.** Other writers end a viewer's unfinished version after a day, and its first chunks go with it. `so_it_does_one_of_days` is expected to fail.
