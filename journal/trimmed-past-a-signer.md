# A relay that returns to find its log trimmed away

## The problem

A lying origin and one honest relay sign for an edit. The honest one drops out, the author is gone, and the origin tells the
others another story at the same positions. They snapshot that story and trim it. The returning relay sees a log that begins
beyond its own copy, takes its copy for the start of that log, and drops the only honest copy of a saved edit.

It cannot check. A trimmed base is one hash at a later position, and the records between are gone everywhere.
Release 0.2.0 lists this as a known defect. `tests/edits/lone_copies.rs` scripts it, with and without a restart.

## Options

Argued here, after the fact. Only the last was built (8a284d7).

| Option | Why not |
|---|---|
| Trim only once all five relays have caught up | One relay that is down, or says that it is behind, stops all trimming. |
| Keep the old copy as a branch | Every honest return after a trim would leave every relay and reader one more log for good. |
| Take the whole old copy again | A returning relay would resend up to a snapshot's worth of records on each such board, just when it has most to fetch. |
| Snapshots carry earlier chain hashes | One for every position at which some relay might have stopped. |
| Take again only what it has signed for and no third relay is known to hold | Chosen. |

The [pledge rows](pledges.md) already say exactly that, and normally cover the last half second before the outage.
`pledges/rescue.rs` appends the edits from the first pledged one onward to the relay's own log. Later ones go too, as they may follow it
in a stream. If the origin is known to have told two stories, the whole copy goes. Readers drop repeats by stream and
sequence, so in the honest case it costs a few records.

Pledge rows are ordered by batch, not by board. The index from boards to rows is built only when a trim calls for it, so the
path of an edit pays nothing.

## What is left

A rescued record has a new place, outside earlier fences. If its author has been removed meanwhile it counts by the pledge.
