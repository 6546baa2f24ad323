# A restored home made its postponed edits again

**Found by** a model tester of 56be720, whose part was the command line.

**How it showed.** A user ran `board set` and `unset` before the device had joined, and the home was backed up. Long after both were saved and replaced, the backup was restored and synced. The old value came back for everyone, and the other key was deleted.

**Cause.** A postponed edit is a request, which is made on top of the board as it then is. Nothing told a copy of the home that its twin had made it.

**Fix.** Each request has an id, which goes into the board with its edit. A request that replaces another carries that one's id too, or a backup from between the two would undo the second.

A second tester found that the backup called those edits refused if its user had since become a viewer. That path now skips the requests that were made, too.

A third found that requests which release 0.4.0 had kept were still repeated, since they had no id. Each now gets a hash of its device and edit, which every copy of the home computes alike.
The test is `a_backup_from_before_the_upgrade_does_not_make_a_postponed_edit_again`.

**Not chosen.** Drawing a Yjs client id for the request needs no map. But two copies that made it at once would write different updates under the same ids.

**Cost.** Each postponed edit leaves about 30 bytes in the board.

**Test.** `a_backup_does_not_make_postponed_edits_again`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.
