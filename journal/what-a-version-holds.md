# What a version holds, and what ends it

Model testers lost a saved version's files in three ways, and leaked one in a fourth. In each, the tick of a *removal* decided which versions held the file.
A remover may be offline, have the board closed or have a wrong clock. Only a version's maker knows what was on its board.

One constraint shaped the answer. Writers of release 0.6 fold the catalogue too, and a snapshot stands only if two folds give the same bytes. Only the chosen design was built, so the others have estimates and no measurements.

| Option | Verdict |
|---|---|
| Each version lists its attachments in a new field | The plainest. But a fold of release 0.6 drops the field, so mixed writers would confirm no snapshot. It also takes 2 MB for 62 versions of 1,000 files. |
| Load the board, or date a removal after a sync | A device can go offline between the sync and the sending. |
| Date each removal far ahead | Release 0.6 would put its next version beyond that, and its removals on closed boards would then escape every version. |
| A version marks its files as restored at its tick | No late removal can take one out, but such a removal is then lost, and the file stays readable for all. |
| A version notes the removals that its maker has seen (chosen) | It mirrors how additions are noted, and fits the fields that exist. |

## The rule

The first version after a removal notes an *absence* with no end, which a restore ends. A version holds a file from its addition on, except within an absence.
The last four bytes of a version's id say that its maker notes absences. Versions of release 0.6 lack that mark, and hold what they did.

A fold still goes by the removal's tick. Devices move that tick behind the versions that hold the file whenever they read the catalogue. A writer makes or confirms a snapshot only if the fold keeps what its own board does, and otherwise publishes the difference first.
That also covers a fold which has a removal and lacks the earlier version from another log.

Ticks no longer follow the date, so a version from a stale board sorts before the removals that it has missed.

## What was nearly missed

- A snapshot forgets the note of a file that it releases. A maker that starts from there would note no absence, and older members would take its version to hold the file. So it notes one for each released blob without a note, and no snapshot is held up for a blob that its base has released.
- A full group refuses the correcting edit, and needs the snapshot that waits for it. So the edit goes out with a repeated removal, for which relays leave room.

## Cost

A version's announcement grows by about 55 bytes for each removal since the last. The first version of a device that started from a snapshot may name every earlier removal once. A late removal costs the next snapshot one more fold.

## Which removals a maker knew of

An absence covers all versions from some tick on. Testers found [five histories](bugs/newcomers-version-empties-a-late-one.md#three-more-ways) in which it so covered a version whose maker had missed the removal.
No choice of ticks can end that. If each of two makers knows of a removal that the other has missed, one of them comes second.

| Option | Verdict |
|---|---|
| [Keep the last removal's tick](keeping-the-last-removals-tick.patch) in snapshots | Built earlier. It mends one history of the five, and was not tried on the two with a deleted version. |
| Each version has a hash of every file that it holds | By estimate 12 kB for each version of 1,000 files. |
| The maker syncs again after its announcement, and corrects the notes | It adds a sync to every version, and the maker may never return. |
| Each version points to a chain of lists of the removals that its maker knew of (chosen) | A removal is listed once, and versions with no news add nothing. |

A list has the hashes of the blobs that have gone or come back since an earlier list, and six bytes of the version's id name it. Lists replace the hashes by which a version used to disown released blobs.
Each entry states gone or back. Toggling would be shorter, but a snapshot of a board without versions empties the lists for some members only, and they would then read a toggle differently.

When a device reads the catalogue, it cuts each absence around the versions whose chains lack the removal. Folds merge an absence by its earlier end, so the cut survives in those of every release, and reaches them like any other correction.
While a list of the chain has yet to arrive, ticks decide as before. A cut cannot be taken back, and must not rest on a list that is only late.

**Cost.** A removal takes the same 17 bytes in snapshots as before, and a list about 25. A version's id has 48 random bits instead of 96. Reading the catalogue takes a step for each pair of a removed attachment and a list that a version names.

**What stays.** Relays and folds know a version only by its tick, so two versions of one tick both hold a file if either does. That keeps a file too long and loses none.
Makers avoid ties: a version skips 16 ticks for each removal that a snapshot has forgotten, and one for each further removal that it names. Two who have each missed one removal of the same second still tie, as `nor_does_one_that_shares_its_tick` shows.
Random ticks would make that rarer. But they would also put versions behind removals that they have missed, which release 0.6 cannot correct.

## Giving up an upload

A removed attachment's upload, and a version that relays refuse, are given up only after a sync that began later. The device opens a closed board for that.
Letting every upload finish is simpler, but a file that overflows the quota could then never be taken back.

One race remains. Two copies of a device can run at once, and one may list a version between the other's sync and its release.
A release is the only way to free the chunks, and every fold takes it as the version's end. A listing can win in every order only once folds may differ from those of release 0.6.
Even then a snapshot could free the blob before the listing arrives. Uploading again cannot mend it, since the group is full. Each copy would have to announce its step and sync before it acts, which adds a sync to every version and is not built.
So the race is left, and [the copy that has listed the version brings it back](bugs/two-copies-end-a-version.md).

Three cheaper ways were weighed, by reading only. Each could make the race's test pass and leave the bug.

| Option | Why it is no fix |
|---|---|
| Ask relays whether the blob is whole before releasing it | The other copy can finish its upload while the release is on its way. |
| Have only the copy that gives up announce its step | The same holds, unless the copy that lists looks for that announcement before it reports the version as saved. |
| Upload an inherited draft under a new blob, and never release the old one | Every restart would begin the upload again, and the old chunks could keep the group full. |

## What else stays

A snapshot can release a held file, if two writers of release 0.6 sign it or the version's maker is offline. [An audit](auditing-snapshots.md) then objects, and the new round takes the release back.
After a day that cannot work. To everyone else, a maker that is cut off looks like one that has made no version, and relays have promised to erase a removed file.

Relays are told of 32,768 held attachments at most. They search that list for each fetch, so a longer one needs a row for each hold. `a_snapshot_names_every_attachment_that_versions_hold` shows the limit. No script reaches it, since the work of removing grows with the square of the count.

## Why an editor with changed code can still end a version

Binding releases to admins would make the test pass, and protect nothing. Reading the code showed four ways, and a fix must close all. None is built.

| The editor can | What closes it |
|---|---|
| Release the blob | The roster must keep past admins, so that all folds judge a release alike. Editors release named blobs today for refused drafts, orphaned drafts and opened versions, and each needs a rule. |
| Write a greater entry for the blob, with no name and an old date, which honest writers then thin | The blob's id must commit to its entry. |
| Make up automatic versions that displace the true ones | Versions need dates that relays have signed. |
| Note that its attachments were absent, and remove them | The version must list its attachments itself. |

The second and the last change what folds contain, so they need groups without release 0.6. Having an admin's device upload a wrongly ended version again needs no such change. But it works only if that device is online within the day, and it would bring back what an admin who has since been demoted had deleted.

The first form of [bringing back a version that a copy has given up](bugs/two-copies-end-a-version.md) tried that by accident. It took the test's removal for such a release, the admin's device uploaded the version again, and `an_editor_with_changed_code_cannot_delete_a_version` passed.
That was taken out. Changed code can leave the note out, or write an admin's note of a deletion, since readers cannot tell who was an admin when.
