# A restore and the way back erased a shape that an Undo had brought back

**Found by** a model tester of 290c7358.

**How it showed.** Ann deleted a text, went offline, undid that and typed on. Bob restored a version, and then "Before restoring". When Ann returned, her text was erased.

**Cause.** The second restore copied her entry in `deletions`, and her Undo had taken out only the original.

**Fix.** In the restore's own transaction the app drops every entry that the restore has copied, and removes what the version only hid. It also keeps its notes of copies, which restores used to roll back. A restore from the command line knows nothing of these records, and still copies them.

**Test.** `a restore and the way back leave an Undo alone, made meanwhile or afterwards`.
