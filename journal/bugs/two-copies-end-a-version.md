# Two running copies of a device ended a listed version

**Partly fixed. Found by** reading, while [giving up uploads](../what-a-version-holds.md#giving-up-an-upload) was designed.

**How it showed.** In the simulator, two copies of a device hold one draft in a full group. One is refused, syncs and releases the blob. The other lists the version before that release arrives, and reports it as saved. The release then ended it.

**Cause.** Every fold takes a release as the version's end, and nothing told it from an admin's deletion.

**Fix.** A device that gives up a named draft says so in a note. A writer that has the blob, and finds the version both listed and given up, uploads it under a new blob. That draft is never given up, so in a full group it counts as unsaved work until there is room.
An admin's deletion names the version, so it is not undone. One by release 0.6 does not, and would be if it fell in the same race.

**Wrong guesses.** The first form looked for the note in the merged board, but a release takes effect before the edits that came with it. The second made an audit take the note for an attachment's, and object.

**Tests.** `so_does_a_copy_that_runs_while_the_listing_is_on_its_way` and `the_copy_that_has_listed_it_brings_it_back_after_days_away_unless_an_admin_has_deleted_it`.

**Cost.** One more small edit for each refused named version, and about 40 bytes in snapshots for good.

**What stays.** The version is missing until that copy returns, and for good if it never does or has dropped the blob from its cache. `it_comes_back_although_that_copy_never_returns` is expected to fail. Removed files that only this version held are erased if it stays away for a day after the next snapshot.
