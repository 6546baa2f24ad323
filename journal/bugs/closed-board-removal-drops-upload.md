# A removal on a closed board erased an upload that a version held

**How it showed.** A model tester of 230106d0 found it. A user saved a version during an upload, restarted, and removed the file. The restored file never came.

**Cause.** The device asked the closed board's catalogue, which is empty, and erased the only copy.

**Fix.** An upload is given up [only after a fresh sync](../what-a-version-holds.md#giving-up-an-upload). The removal no longer waits for the upload, which had held up every later edit.

**Test.** `an_unfinished_upload_that_a_version_holds_outlasts_anyones_removal` in the simulator.

**Cost.** A removed attachment's upload goes on for one more sync, and offline it counts as unsaved until then.
