# A newcomer's version took a file from a late one

**Partly fixed.** **Found by** a model tester, on the real programs, six times of six.

**How it showed.** Cy is paused while it saves a version. Ann removes a file and adds a newcomer, who saves a version too. Cy's version then showed the file, and nobody could get it.

To repeat it, start with a board that has a version and an attachment. Stop Cy's `board save-version` with `SIGSTOP` after its sync, which was at 0.03 to 0.05 s of processor time. Ann removes the file and adds the newcomer, and a third writer confirms that snapshot. The newcomer saves a version, and Cy is resumed and exits with 0. `attachment get` then said "has been removed".
It did not show in three runs without the newcomer's version. Release 0.6.0 kept the file in two runs of two, but the pause may have missed the moment there.

**Cause.** A snapshot forgets the note of a removal whose file it releases. That did harm in two places.

- The newcomer had started from the snapshot, and so lacked the removal's tick. Both versions got the same tick, and the newcomer's note of the file's absence covered Cy's too.
- If Cy loads the snapshot, it lacks the note as well. Only a removed attachment counts as held, so Cy saw no held file among the notice's releases, owed no audit and never objected. This needs no second version. A trace in the simulator showed it, after a patch for the ticks alone had failed.

**Fix.** A version's tick grows by one for each spent blob that has no note of a removal and that no version has disowned. That never takes it past the tick of a removal made at the same time, since a board from release 0.6 may have thousands of such blobs. An audit takes a release for a removal when it asks what versions hold.

**Tests.** `so_it_does_although_a_newcomer_has_saved_a_version_since`, `so_it_does_if_its_maker_loads_that_snapshot` and `forgotten_removals_take_no_version_past_a_removal_that_is_made_with_it`. The tester's script loses no file on the real programs now.

**Cost.** A confirmed notice takes one more pass over the catalogue. By reading, a member who was away may audit and object needlessly if a file was removed, restored and removed again meanwhile, since no version disowns such a file. One that had read the first removal already did so.

## What stays

Cy may know of another removal since the last version, of a file that no version holds. Its tick then follows that removal's date. The snapshot forgets both notes, so the newcomer's tick is lower than Cy's, and its absence covers Cy's version.
`so_it_does_if_its_maker_knew_of_another_removal_that_the_snapshot_has_forgotten` is expected to fail.

It shows on the real programs too, if Ann adds and removes another file two seconds before she adds the first. Four of the five runs whose pause came at the right moment lost the file.

| Option | Verdict |
|---|---|
| The newcomer goes by the date | A version of a stale board would follow removals that it has missed. The blob of any large edit would bring that about, since it is spent without a note. |
| The newcomer goes by the snapshot's date | A fold has no date. |
| Every maker counts one tick for a removal that no version holds | A late maker's own unsent removals would then take it level with the others. |
| Each removal also raises one note that snapshots keep | Built and tested, but too late for the last run of CI. |

[The patch](newcomers-version-empties-a-late-one.patch) keeps the latest removal's tick under an id that no blob has. A newcomer then takes the tick that it would have taken with all the notes. By estimate that adds 25 bytes to each removal, and once to a snapshot.

With the patch, the expected failure passes. So do the 176 tests of `edits` that match `versions::`, `trimmed::`, `attachment` or `quota`, and `undo_seeds`. On the real programs the script with the second removal lost no file in six runs, and the first script none in five.
Clippy, the other suites, the web's tests and runs beside release 0.6 were not tried with it.

By reading, three things need care before it lands.

- Release 0.6 does not write the note, so its removals still count for one tick each.
- Two removals in the same second have the same tick. A late version that knows of only the first still loses the second's file to any version that knows of both. That needs no snapshot, and [a tester has shown it](two-removals-in-a-second.md).
- The tick of a removal by a clock that runs far ahead would stay for good, whereas a board now forgets it with its last version.

A later model tester found two more ways on the real programs, with no second file. Neither was tried with the patch.

| During Cy's pause | Lost | Cause, by reading | Idea |
|---|---|---|---|
| Ann deletes the newer of two versions. | 4 of 5 | `last_version_tick` counts only living versions, so the newcomer takes Cy's tick. | Keep the last tick of spent versions. |
| After the removal, Ann saves a version and deletes it. | 4 of 4 | Its mark stays, so `count_undated_removals` skips the file, and `notes()` ignores the mark's tick. | Let `next_tick` follow the marks' ticks. |
