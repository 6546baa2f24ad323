# A large edit that was both finished and abandoned split members

**How it showed.** A writer with changed code sent the last fragment through one relay, and an abandonment through another. Members that read the abandonment first dropped the other fragments, and never got the edit.
The author of fragments listed that. A model tester found two more ways: a snapshot that covers only the abandonment, and a writer that goes on after it has lost and regained its right.

**The cause.** To drop data is a decision, and each member made it in its own order of reading.

**The fix.** Only the last option was built.

| Option | Why not |
|---|---|
| Keep abandoned fragments. | A paste that does not fit would fill the quota for good. |
| Only snapshots drop them. | Members that load no snapshot would keep them for ever, and still merge what newcomers lack. |
| A writer that has merged the edit publishes it again. | It no longer has the edit apart, so it would publish the whole board, into a group that is full. Viewers alone would stay split. |
| **Treat the edit as one treats rivals.** | Members note what they have met of each large edit. If one is both finished and given up, they read afresh from the newest snapshot and drop nothing, until a snapshot has ended it. |

An honest author also abandons a finished edit, if its quota runs out before the last receipts come. That would have reset every reader's board.
But no snapshot can part an abandonment from fragments that precede it in the same log, so that case is no dispute. A copy of the same record in another log makes it one.

A snapshot now says of each ended edit whether it was merged, since its reader may skip the abandonment. A device stores about 60 bytes more for each large edit that it has read.

**Tests.** The scripts in `contested_edits.rs`, of which three failed before. The seeded runs have no such writer.
