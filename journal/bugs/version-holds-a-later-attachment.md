# A version holds an attachment that was added after it

**How it showed.** An admin opened an old version to a newcomer, who could then read an attachment that had been added and removed since.

**Cause.** The device that added an attachment dated it just after the last version that it knew of, and made no note if it knew of none. A closed board knows none. Scripts found three more ways:
the author was offline, its note was refused and only the upload went out later, or the automatic version of the board "as it was left" came between the attachment and the edit that showed it.

| Option | Verdict |
|---|---|
| Load the stored catalogue of a closed board | It may be out of date. |
| Date the note by the clock | A removal takes ticks a minute ahead of the date, so the leak stays for that minute. With a margin, a version can lose an attachment instead. |
| Leave the date to whoever makes the next version | Chosen. It is synced, and no clock is needed. Of two such dates the earlier counts. |

**Fix.** Every attachment gets a note, since even a synced board may have yet to hear of a first version. That costs one small edit, and about 45 bytes in snapshots. A note is not counted as an unsaved edit during an upload. A refused one is not reported, and is made again when its upload resumes.
The note precedes its author's edits that name the attachment. If another member names it first, a version that is made before the note arrives does not hold it.

**Tests.** `versions/holding.rs` in the simulator has all four ways.

**What the fix broke.** A board without versions still made no note of a removal, so snapshots kept the first note for good. Every removal now has one.
And a board with nothing but an attachment now has an edit, so it is listed and unread. The seeds' reader had never opened such boards, and 4 of 12,000 seeds said that it "marks a board that it has read". It now reads them.

It also left [a file that was named early](version-lacks-a-file-named-early.md) out of the version.
