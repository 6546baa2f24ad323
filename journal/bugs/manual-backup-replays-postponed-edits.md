# A restored home made its postponed edits again

**Found by** a model tester of 56be720, whose part was the command line.

**How it showed.** A user ran `board set` and `unset` before the device had joined, and the home was backed up. Long after both were saved and replaced, the backup was restored and synced. The old value came back for everyone, and the other key was deleted.

**Cause.** A postponed edit is a request, which is made on top of the board as it then is. Nothing told a copy of the home that its twin had made it.

**Fix.** Each request has an id, which goes into the board with its edit. A request that replaces another carries that one's id too, or a backup from between the two would undo the second.

A second tester found that the backup called those edits refused if its user had since become a viewer. That path now skips the requests that were made, too.

**Not chosen.** Drawing a Yjs client id for the request needs no map. But two copies that made it at once would write different updates under the same ids.

**Cost.** Each postponed edit leaves about 30 bytes in the board. A request that an earlier release kept has no id, and a backup can still repeat it.

**Test.** `a_backup_does_not_make_postponed_edits_again`, in `crates/tessellate/tests/end_to_end/repeated_commands.rs`.
