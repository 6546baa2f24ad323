# A newcomer's version took a file from a late one

**Found by** a model tester, on the real programs, six times of six.

**How it showed.** Cy is paused while it saves a version. Ann removes a file and adds a newcomer, who saves a version too. Cy's version then showed the file, and nobody could get it.

To repeat it, start with a board that has a version and an attachment. Stop Cy's `board save-version` with `SIGSTOP` after its sync, which was at 0.03 to 0.05 s of processor time. Ann removes the file and adds the newcomer, and a third writer confirms that snapshot. The newcomer saves a version, and Cy is resumed and exits with 0. `attachment get` then said "has been removed".
It did not show in three runs without the newcomer's version. Release 0.6.0 kept the file in two runs of two, but the pause may have missed the moment there.

**Cause.** A snapshot forgets the note of a removal whose file it releases. That did harm in two places.

- The newcomer had started from the snapshot, and so lacked the removal's tick. Both versions got the same tick, and the newcomer's note of the file's absence covered Cy's too.
- If Cy loads the snapshot, it lacks the note as well. Only a removed attachment counts as held, so Cy saw no held file among the notice's releases, owed no audit and never objected. This needs no second version. A trace in the simulator showed it, after a patch for the ticks alone had failed.

**First fix.** A version's tick grew by one for each spent blob that had no note of a removal and that no version had named. That never took it past the tick of a removal made at the same time, since a board from release 0.6 may have thousands of such blobs. An audit takes a release for a removal when it asks what versions hold.

**Tests.** `so_it_does_although_a_newcomer_has_saved_a_version_since`, `so_it_does_if_its_maker_loads_that_snapshot` and `forgotten_removals_take_no_version_past_a_removal_that_is_made_with_it`. The tester's script loses no file on the real programs now.

**Cost.** A confirmed notice takes one more pass over the catalogue. By reading, a member who was away may audit and object needlessly if a file was removed, restored and removed again meanwhile, since no version disowns such a file. One that had read the first removal already did so.

## Three more ways

Testers then lost the file again on the real programs, each time since the newcomer's tick was no higher than Cy's.

| What else happens | Lost | Why the ticks fail |
|---|---|---|
| Ann has added and removed another file, which no version holds. | 4 of 5 | Cy's tick follows that removal's date, which the snapshot forgets. |
| Ann deletes the newer of two versions. | 4 of 5 | The newcomer counts from the older one. |
| After the removal, Ann saves a version and deletes it. | 4 of 4 | That version has named the removal, so the newcomer does not count it. |

[Two removals in one second](two-removals-in-a-second.md) did the same without a newcomer. A fifth way was found by reading: a late maker's own removal took the file from a version that had missed it.
Another tester lost a restored file twice. A late version's absence covered all that others had saved since the restore. And an absence that a snapshot had dropped came back with the next removal, and covered a newcomer's version.

**Fix.** Ticks no longer decide that a version lacks a file. Each version [says which removals its maker knew of](../what-a-version-holds.md#which-removals-a-maker-knew-of).

**Tests.** The scripts in `crates/sim/tests/edits/versions/late_removals.rs` have all these ways. `every_version_holds_what_its_maker_had_on_the_board_also_in_a_corrected_fold` plays 400 random histories of three writers.
On the real programs, the testers' scripts for deleted versions kept the file in six runs of six, and that for two removals in both runs whose pause came in time.
