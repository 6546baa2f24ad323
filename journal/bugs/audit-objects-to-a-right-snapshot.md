# An audit objects to a snapshot that has lost nothing

**Found by** a model tester, on the real programs, before the release of 0.7.0.

**How it showed.** With plain commands of commit 53958397, devices warned that "a snapshot has lost something", and objected. That happened in 3 of 44 teams without faults, and in 2 of 25 with kills and wipes.
One history repeated it three times of three. The tester's exact model found nothing lost. An objection makes the devices that started from a snapshot read the board again.

A later tester showed that it leaks too. The objection's round put the removed file back on relays' books, and a guest downloaded it.

**Cause.** A snapshot forgets the note of an attachment that it releases. Members then disagreed on whether a version held that file, in three ways, and one who thought so objected.

- A maker that had started from the snapshot took the file's id for an unknown one, and claimed it. The key of a deleted entry is enough for that.
- That maker's substitute for the note had no first tick, so every earlier version seemed to hold the file.
- A member who had been away still had an old note. It heard of a later version from a snapshot, which had dropped the absence that went with it. So it took the version's maker to have missed the removal.

The simulator had counted only objections to a snapshot that was wrong, and not those for a held file.

**Fix.** A version claims no released blob, and the substitute says that no version holds it. A version also *disowns* each blob that its maker has seen released, by a hash that snapshots keep while the board has any version.

| Option for the third | Verdict |
|---|---|
| Forget the own note when a snapshot has | The maker of a late version needs it, and a stored board cannot drop part of an update. |
| Keep the hash with a tick that lies far ahead | Built first. Release 0.6 would have put its next version beyond that tick, and out of reach of removals. |
| Keep the hash as a lasting absence, under an id that holds the tick | Chosen. Release 0.6 merges those and takes no tick from them. |

**Test.** The first two in `crates/sim/tests/edits/versions/released.rs`, and `a_version_puts_a_forgotten_attachment_in_no_earlier_one`. The second way was found by reading, and two scripts for it passed without the fix. Both testers' scripts now pass on the real programs. A simulated run now fails on any objection by an audit, unless its script has spoilt a snapshot or expects a late version.

**Cost.** Snapshots grow by about 17 bytes for each released blob, and 21 for each version that has new hashes.
