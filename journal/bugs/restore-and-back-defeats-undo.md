# A restore and the way back erased a shape that an Undo had brought back

**Found by** a model tester of 290c7358.

**How it showed.** Ann deleted a text, went offline, undid that and typed on. Bob restored a version, and then "Before restoring". When Ann returned, her text was erased.

**Cause.** The second restore copied her entry in `deletions`, and her Undo had taken out only the original.

**Fix.** In the restore's own transaction the app drops every entry that the restore has copied, and removes what the version only hid. It also keeps its notes of copies, which restores used to roll back.

A restore by the command line knows nothing of these records, and copies them. Its copies are known by their client id, so the app lets such an entry hide no shape that an Undo has brought back, and its deleter ignores it.
Playing up to four such restores beside a deleter that is online showed a second loss: the restore deleted the note that ties the deleter's Undo to its replaced entry. The deleter now writes that note again.

A restore by release 0.6 has an ordinary client id, and still erased the shape. So each entry now names the client that wrote it, and one under any other id is a copy. Yjs can give a page a new id at any time, so a Redo names its own. That costs about ten bytes for each deletion, and older apps ignore it.

**Tests.** `a restore and the way back leave an Undo alone, made meanwhile or afterwards`, `nor does a restore by another program hide what an Undo has brought back`, and the two after that.
