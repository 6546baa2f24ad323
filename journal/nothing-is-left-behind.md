# Nothing is left behind

**The problem.** A model tester lost saved edits, files, versions and a whole board by detaching and then purging, in eleven ways. Each was a pass that did not run, or did not copy some kind of thing. The options were weighed by reading.

| Option | Why not |
|---|---|
| Mend each pass's triggers | It leaves the next omission, and a colleague who stays away still loses its work. |
| Seal the old board at relays | It needs fences and a check on every edit's path. Two uninformed relays still save, so a last pass remains, and offline work would be refused. |
| Keep purged boards for 30 days | It needs an undo, and nobody would know that anything was missing. |
| **One comparison drives every pass, and a purge waits for a pass that finds nothing** | Chosen. Relays are unchanged. |

The comparison is `left_behind` in `crates/device/src/device/moving/left_behind.rs`. A *last* pass is one that a detach or a purge has asked for. It relies on no other device's upload, and fails if there is something that it cannot bring.

## Knowing what has arrived

The first guess was that the new board's catalogue says that. It does not, in either direction.

- An attachment's note is written as its upload begins. A colleague who closes its app halfway leaves a note and no file.
- Folds forget a removed attachment and a thinned version. An admin who joined later would take them for missing, and its purge would put a removed file back in front of the guests.

Downloading each file from the new board would settle the first and not the second. So the uploader writes an empty note once relays have saved the blob. Its id has the form of a deleted version's note, which the folds of every release keep and take for no attachment.
Boards that release 0.8 detached have no such notes. Their first last pass uploads the files again, and can bring back one that was removed there before the purger joined.

## Giving up

| Option | Why not |
|---|---|
| Add the members after the content | A version's epoch must be known before it is uploaded, and each add would wait for a snapshot. |
| Never delete a group that another user has joined | Two admins who press the button together would always leave a copy in everyone's list. |
| Look for others' edits, and delete | The deletion may wait offline for days. |
| **Make the others viewers, look, and delete** | Chosen. After that commit no further edit can count. |

## Where the purge waits

The check is made just before the intent is signed, where the trash was already read. So it also covers a board that was detached while the purge waited, and a restart repeats it.
A purge of a board that the same device is still detaching is refused and does not wait, since the detach may fail.
