# A restore and the way back erased a shape that an Undo had brought back

**Found by** a model tester of 290c7358.

**How it showed.** Ann deleted a text, went offline, undid that and typed on. Bob restored a version, and then "Before restoring". When Ann returned, her text was erased.

**Cause.** The second restore copied her entry in `deletions`, and her Undo had taken out only the original.

**Fix.** In the restore's own transaction the app drops every entry that the restore has copied, and removes what the version only hid. It also keeps its notes of copies, which restores used to roll back.

A restore by the command line knows nothing of these records, and copies them. Its copies are known by their client id, so the app lets such an entry hide no shape that an Undo has brought back, and its deleter ignores it.
Playing up to four such restores beside a deleter that is online showed a second loss: the restore deleted the note that ties the deleter's Undo to its replaced entry. The deleter now writes that note again. A restore by release 0.6 has an ordinary client id, and can still erase the shape.

**Tests.** `a restore and the way back leave an Undo alone, made meanwhile or afterwards`, and `nor does a restore by another program hide what an Undo has brought back`.
