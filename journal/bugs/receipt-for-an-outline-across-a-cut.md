# A relay signed for a skipped intent in an outline

Seed 120072427 at 0694ad73 showed it.

**Cause.** A relay finds a run in its log by the hash at the run's end. Relay 4 had skipped to a cut at position 91, and an outline asked it to sign for positions 91 to 103. The end matched, so it signed for all.
[The same mistake](../what-grows-with-age.md) had been fixed before, but only where an origin sends the records themselves. Outlines and runs of another relay's log take a second path.

**Fix.** The check for a cut now sits in `try_cover`, where both paths end.

**Test.** `cuts::nor_for_one_in_an_outline_that_reaches_past_the_cut`.
