# One ledger of work that is not yet safe

## The problem

Model testers of 230106d0 lost no saved edit at any relay. They found eighteen faults in the device, and most were one mistake: each caller added up its own choice of the places where work lies.
A sign-out counted drafts and postponed edits, and a leave did not. An epoch woke boards with a queue, and a flush also looked at those with refused work. A model reviewer counted ten earlier bugs of the kind, each mended in one caller.

## Options

Only the last was built. The others are argued.

| Option | Outcome |
|---|---|
| Mend each caller | That had been done ten times. |
| A table of its own, with a row for each piece of work | Every edit would write and delete one more row. Each path that moves work would have to move the row too, which is the old mistake in a new place. Old stores would need the table built from their rows, so the code that counts those rows is needed anyway. |
| One module that counts the rows which hold the work | Kept. It is stored because the work is, and cannot disagree with it after a crash. |

## How it works

`device/ledger.rs` has two lists: the kinds of work on a board (`work_on`), and the boards that may have any (`ledger_boards`). A new kind is added to both, and nowhere else.
Status, flush, `sync`, diagnosis, leave, clear, sign-out and the waking of boards read those.

What an edit builds on is no kind of its own. It holds that edit back, behind the stored gate. A call that finds its work done [makes an empty edit](bugs/import-exits-0-for-unsaved-content.md), and so enters the ledger too.

Edits that lie only in a tab's document cannot be stored, by their nature. The host knows which views have some, and both a sign-out and a leave [reject](bugs/leave-overtakes-disconnected-edits.md) for them.

A subdocument is an ordinary board to the device. Counting all of a group's subdocuments for each outer document would have needed no new row, but one refused page would have made every document in the space `refused`.

## The table

`crates/sim/tests/edits/unsafe_work/table.rs` crosses eight kinds of work with three kinds of board, three states and five calls. It destroys the author as soon as the call says that all is saved, and a member that was away must then get the work.
It found [one more gap](bugs/demotion-drops-an-unsaved-version.md), with versions.
