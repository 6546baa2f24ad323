# A wrong snapshot that is confirmed destroys history

The guarantees listed this under what cannot hold. A model reviewer noted that the reason proves only that a writer can spoil a board, and not that saved edits must be destroyed.

**How it shows.** The only user that writes, or two that collude or share a bug, confirm a snapshot which lacks an edit. Relays cannot read it, and drop the records 120 s later. Newcomers then never get the edit. Members that had it keep it.

**Cause.** Relays must drop history on somebody's word, and [two users](../who-confirms-a-snapshot.md) are who we chose.

| Option | Verdict |
|---|---|
| Keep the records for days | Alone it mends nothing, since readers start from the snapshot. A full group would also stay full for those days. |
| Keep them, and let an admin go back to an older snapshot | It would work for whoever notices in time. It is a new feature. |
| Have viewers confirm too | A sole writer's board would not be trimmed while its viewers are away, and one more colluder defeats it. |

None was built for release 0.5.

**Fix.** The second, for any member: relays retain what they trim for a day, and an objection [undoes the snapshot](../undoing-a-snapshot.md).

**Test.** `a_wrong_snapshot_of_a_boards_only_writer_destroys_no_saved_edit`, in which the viewer now objects, the other scripts in `crates/sim/tests/edits/trimmed/`, and `undo_seeds.rs`.
