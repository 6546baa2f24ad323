# A rebuild hides a removed writer's saved edits

A model tester found it in the record of full devices under load and faults, in two of nine runs of 110 s.

In both cases a member saw a writer's edits, which were saved, and closed the board just after the last of them. The writer went on editing, and was removed some seconds later.

| Run | Held at closing | Held after the removal | Held after the next sync |
|---|---|---|---|
| Killed nodes | Edits 0 and 1 | Edits 2 to 11, for up to 7 s | All |
| Moving shards | Edits 0 to 3 | Edits 0, 1 and 4 to 7, for under a second | All |

The cause is that the device still had those edits in doubt when a snapshot covered them, and [shed](../reading-afresh.md#a-board-that-sheds-edits) them from the board that it shows during a rebuild.

In a third run, two devices opened a stored board and found it empty, until a sync filled it within 0.2 s. That board had large edits, so this may be the known emptying for a removed writer's large edit.

**Fix.** The board that the app has during a rebuild [keeps others' edits](../reading-afresh.md#that-was-wrong-and-whole-updates-replaced-it), and is never emptied.

**Tests.** `a_board_shows_a_removed_writers_saved_edit_all_through_a_rebuild` plays the first case with a viewer, and failed before the fix. `a_viewer_that_is_promoted_during_a_rebuild_may_build_on_a_removed_writers_late_edit` plays the emptying.
