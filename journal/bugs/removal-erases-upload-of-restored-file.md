# Another member's removal erased the only copy of a held file

**How it showed.** A model tester of 230106d0 found it. The author came back with an unfinished upload, erased it, and said `saved`, though a version held the file.

**Cause.** Merging a release deleted the blob without a look at the outbox or the catalogue.

**Fix.** Own and others' removals take one path, `drop_spent`, which gives an upload up [only after a fresh sync](../what-a-version-holds.md#giving-up-an-upload). It also leaves a running download of a held file alone.

**Test.** `an_unfinished_upload_that_a_version_holds_outlasts_anyones_removal` in the simulator.

**Cost.** A removed attachment's upload goes on for one more sync, and offline it counts as unsaved until then.
