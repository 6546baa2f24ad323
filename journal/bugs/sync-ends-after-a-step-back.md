# A sync ended after its reader had stepped back

Seed 140004763 at 043dc2c4 found it.

**Cause.** A sync has two stages: witnesses agree that all is read, and then removed writers' records are judged, which can take a further round.
Between the two, the own relay spoilt a page that a fold had asked for. The reader stepped back to the start of that log, and so forgot the saved edits that were waiting in it. With nothing left to judge, it called the board synced.

**Fix.** Any step back during a sync voids the witnesses' agreement, and they are asked again.

**Test.** `a_liar_cannot_end_a_sync_by_making_it_unread_a_removed_writers_edit`, with the planted bug `sync-outlives-a-step-back`.
