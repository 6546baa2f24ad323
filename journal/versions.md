# Versions

A board that someone erased was gone a day after its next trim. An objection undoes a wrong snapshot, but an erasure is a valid edit, and every snapshot of it is right.
Since newcomers stopped getting deleted content, nothing else kept it either. The only way out was `gc: false`, which keeps every position of every drag for good.

The aim was versions that need no new way to save, sync or free anything, and that give a newcomer nothing. [The manual](../docs/versions.md) has the result. Only the chosen designs were built.

## What a version is

| Option | Why not, or why |
|---|---|
| A Yjs snapshot, which is a state vector and a set of deletions | It needs all deleted content kept. |
| One of our snapshots, spared by trims | It costs no upload. But it needs a second writer, comes when relays ask and not before an erasure, and lies where the code for rounds and retention is hardest. |
| A blob of the board as one writer has it (chosen) | Nothing is trimmed on its word, so it needs no confirmation. It is uploaded, repaired and released like any blob. |
| The difference from the last version | Smaller, but thinning would have to rewrite chains, and a newcomer's first version would need one that it may not read. |

## Where the list lives

| Option | Why not, or why |
|---|---|
| A hidden root of the document | Apps, exports and restores would all see it. |
| A hidden board, like a space's index | A fold must know which attachments are held, and may read only its own board. |
| A new payload of edits | It needs its own path through the outbox, repeats, refused work, republishing, the journal and snapshots. |
| A trailer after an update, like the mark for history (chosen) | `Union` merges it, so all those paths carry it unchanged. Exports and apps' edits are stripped of it. |

A version ends by the release of its blob, so the catalogue needs no tombstones. It is announced before its upload and listed after it.
With only the second edit, a slow upload would let a snapshot release the attachments of the very board that was just erased. With only the first, a list could name a version that nobody can fetch.

## Keeping it from newcomers

The epoch of a chunk's header is that of its sealing, which can be later than the version: a device makes one, goes offline, and uploads it after a join.
So the epoch is fixed when the version is made. It is part of the blob's id, which lets a relay judge a fetch without reading a chunk, even one in a bucket. The price is that such an id binds 192 bits of its content, and not 256.

The device's current epoch would be wrong too. An add can overtake the deletion that was made for it, so the epoch is the one in which the board was last synced.

A removed attachment that a version holds is not released, and its id is in every snapshot. So notices list such attachments, by six bytes of their ids, and relays refuse them to later users.
The first plan left a restore to the next snapshot. With two writers of whom one is away, newcomers would then have lacked the restored images for as long as that lasted. Hence the disclosure, which one writer signs.

To open a version, an admin uploads it again under the newest epoch. A flag in the roster would also cover future members, but would open all versions at once, and change the signed group rules.

## Which attachments a version holds

Scanning the content for ids fails for apps that encode them, and holding all that are removed later would let one named version pin every file for ever.
So the catalogue notes when each was added and removed, by a logical clock. At first the device that added one dated that note, [which was wrong](bugs/version-holds-a-later-attachment.md).

One mistake was found by a script. Devices pruned the notes of unheld attachments as snapshots do, and the next version then took a tick below a forgotten removal, and held that file again. Only folds prune now.
Letting a removal's tick decide was wrong too, and [the maker now says what a version holds](what-a-version-holds.md).

## Restoring

The core has no Yjs library in the package, and an update does not name its roots' types. So the restore works on blocks: it orders both documents by YATA's rule, keeps the ids that both show, and replaces each gap between those.
Formats and attributes are blocks too, so text and XML need no code. Equal content at the ends of a gap stays, which makes a second restore empty.
A full diff of a gap would keep more, but it would also keep stray letters of unrelated text, which their author's undo would then take out of the restored words.

`yrs` judges 300 random histories of three writers, and Yjs judges six more through the package. Neither has found a difference.

## When automatic ones are made

A timer after the last edit would need closed boards opened, and would never fire on a device that makes one call and exits. Making the version just before an edit needs neither, and catches the board as it was left.
That edit pays for encoding and compressing the board, once an hour. Writers at work take turns within five minutes. Five who all start in one instant upload five, of which lists show one and the rest are released.

## Figures

`web/scripts/bench versions`: 10,000 shapes, which are 3.9 MB and 578 kB as a version. One member erases and shares the board, which leads to a snapshot, and another restores it.
Five runs, with development-build relays on loopback and a load of 140 on 32 cores.

| What | Median, ms | Range |
|---|---|---|
| Save a version, in Chromium | 731 | 376 to 979 |
| Restore it there, until it is shown and saved | 1,323 | 867 to 1,522 |
| The same by the command line, from start to exit | 913 | 805 to 1,101 |

The cost for `workday` is worked out and not measured, since a run ends before its groups are an hour old. Its 134,000 teams make 400,000 edits a second, so 10,700 for each team and hour.
A version goes up once and between relays four times, and no device downloads it unasked. Its three small edits cost about 1 byte an edit. An edit takes about 4,000 bytes without versions.

| A version's size | Bytes an edit, with one board a team in use | With all three | At most at each relay, for a board |
|---|---|---|---|
| 15 kB, about 250 shapes | 8 | 24 | 1 MB |
| 58 kB, 1,000 shapes | 28 | 85 | 4 MB |
| 578 kB, 10,000 shapes | 271 | 814 | 36 MB |
| 0.9 to 22 MB, where the wait grows with the size | 432 | 1,295 | 57 to 860 MB |

The last column is for a board that is edited in every hour of 90 days, which leaves about 62 versions. A newcomer's snapshot grows by about 65 bytes for each of those.

## Left open

- Members do not check that an admin released a named version. Rosters keep past writers and no past admins, so two folds could judge one edit differently.
