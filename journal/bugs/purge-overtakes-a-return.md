# A purge overtook a board's return from the trash

**Fixed** for groups with version 7 of the rules. This was a known limit of release 0.8. A board that was brought back after the purge had been signed, or beside relays that the purger did not reach, was erased although its return was saved.
A model tester also saw `space.purge(space.trashed)` erase one just after a start, since the device's list had moved on and the page's had not.

**Cause.** The trash is content, which is saved by two relays and is not ordered with changes.

| Option | Why not |
|---|---|
| Read the trash more often | Any check comes before the commit. |
| Relays keep purged boards for a while | A purge would need an undo at relays, in the chain of purged boards and on every device that has erased its copy. |
| A return names its boards in the roster | An editor could put megabytes into every Welcome. |
| **A return is also a change, to which every earlier purge gives way** | Chosen. It is one mark in the roster. |

**Fix.** Once the index's edit is saved, the device asks for that change, and the return counts as unsaved until it ends. If a purge has come first, the device lists a refusal. The package also tells the device which boards the page had in the trash.

**Tests.** `a_purge_that_was_signed_before_a_board_came_back_and_was_saved_is_refused` and `a_return_that_a_purge_has_overtaken_is_listed_as_refused`.

**Cost.** A return takes an epoch, which many at once share. It also stops a waiting purge of other boards. `board untrash` exits with 3 without a majority. A flush does not wait then, since edits must go on, and the change stays listed.

The first version deadlocked with a leave, which waits for unsaved work while the return's change waits behind it. A team's history in the simulator found that, and `a_return_holds_up_no_leave` shows it.
