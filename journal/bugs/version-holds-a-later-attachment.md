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

**What stays.** A version still lacks a file whose id another member got outside the board and named before the note arrived. `a_version_holds_an_attachment_whose_id_came_by_another_way_before_its_note` shows that. Three fixes were weighed, and none was built.
To hold the file in every version that its author had not seen brings the leak above back. To note each string in the board that looks like an id would show newcomers deleted hashes and keys for good.
The maker could keep such strings to itself and claim the file when its note comes, but only if it reads the board before the file is removed and released.
