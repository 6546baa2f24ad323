# Storing what is shown

## The problem

A device stored its own edits at once, and what it had only read once a second. The reasoning was that whatever was read can be read again.
The audit at 1d3264e showed when that is false. A viewer was killed 0.6 s after it printed an edit, and was then removed. Relays serve a removed device nothing, so its export lacked an edit that it had shown.
Our first response was a row in the table of what cannot hold, which was wrong: a design can give this.

## Options

| Option | Verdict |
|---|---|
| Let a removed device read up to its removal. | No. Relays would have to judge each record's epoch for a device that is no longer a member, and a thief would gain a way in. |
| Write only the updates each turn, and the rest once a second. | No, by reading. After a crash the board would hold an edit without the kept record that says it is in doubt, so it could never be shed or offered again. |
| Store the whole checkpoint in each turn that shows something, without waiting for the disk. | Chosen. It replaces a timer by a flag. |
| Show an edit only once it is durable. | No. It adds a sync to every wait that the project is judged by, for the sake of a power cut that is followed by a removal. |

## What it costs

`cargo bench -p tessellate --bench device_cost` types 1,000 keystrokes, 15 ms apart, with SQLite stores. Old and new ran in turn on a busy machine (load about 60 on 32 cores).

| CPU a keystroke, ms | Once a second | Each turn |
|---|---|---|
| Writer alone | 2.18, 1.92, 1.81 | 2.06, 1.97, 1.94 |
| Writer and one reader | 2.47, 1.92, 2.22 | 2.43, 2.35, 2.23 |

The reader's extra commit is about 0.1 ms, within this noise. We had guessed that it would be dearer, since a commit writes several pages of SQLite's log.
A browser commits to IndexedDB after the turn, one transaction at a time. So there the gap shrinks from a second to one commit and does not close, and a viewer syncs its disk as often as a writer does. That cost was not measured.

## Where a writer's 2 ms go

A profile of the same bench shows 45% in system calls. Each keystroke has two syncs (19%), one before the record leaves and one for its receipt. It also has 14 page writes and 14 futex calls, from handing the turn and the syncs between threads.
At eight keystrokes a second that is under 2% of a core, so we left it. Putting off the receipt's sync would save about a fifth, but a receipt is the device's only proof against relays that lose an edit.
