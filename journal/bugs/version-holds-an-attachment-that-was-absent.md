# A version disclosed an attachment that it never showed

A model tester found it on the command line. An attachment was removed, a version was saved without it, an earlier version was restored, and the attachment was removed again.
An admin then opened the clean version to a newcomer, who could read the attachment. Restoring that version put it back for every member.

**Cause.** The catalogue kept one span for each attachment, from its adding to its last removal. The second removal stretched that over the time in which it was gone.

**Fix.** A restore notes the *absence* that it ends: from the removal to the last version that the restoring device knows. No version within it holds the attachment.
Of two concurrent restores the shorter absence counts, so a doubt keeps the attachment. The automatic version that precedes a restore is now made before the attachments come back.

**Test.** `a_version_from_between_a_removal_and_a_restore_does_not_disclose_the_attachment`.

**Fixed later.** An attachment that was added to a closed board had no note of its adding, so every earlier version disclosed it in the same way. Commit 2e1a1e34 mended that.
A note with the date would end that. It would cost an edit for each such attachment, also on boards without versions, and was not built.
