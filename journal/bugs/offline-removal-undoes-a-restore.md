# An offline removal undid a restore of the file

**Found by** a model tester, on the real programs, 4 times of 4. Release 0.6.0 has it too.

**How it showed.** Ann removes a file, and Bob does so offline two seconds later. Ann restores a version with the file, and Bob connects. The board listed the file, later versions did not hold it, and it was erased with the old version.

**Cause.** Bob's deletion in the document hit only the original entry, so the restore's copy stayed. But his note had the later date, and so beat the restore.

**Fix.** A removal from an open board names the last restore that it knows. If no removal since the last restore knew of it, the restore stands. A snapshot's writers publish that like any other correction.
Dating the restore instead would leave the loss whenever Bob's clock is the later one.

**Test.** `a_removal_that_has_missed_a_restore_leaves_the_attachment_on_the_board`. The tester's script now keeps the file on the real programs.

**A regression of the fix.** A model tester found the file listed but unreadable until the next snapshot, and a further removal then wrote no note, so the file stayed for good. A device asked the unmended catalogue whether the file was released. It now applies the same rule there, which `members_can_read_and_remove_that_attachment_before_any_snapshot` shows.

**Cost.** About 15 bytes in each removal's note.

**Limits.** A closed board and release 0.6 name no restore. Their removals go by the date as before, since they may well follow the restore. `so_does_such_a_removal_from_a_closed_board` is expected to fail. A second model tester lost the file that way in 4 runs of 4, with a remover on 0.6.0. No test shows that yet.
By reading, a further removal that crosses the correction is taken for a stale one too, and the file then stays until it is removed again.
