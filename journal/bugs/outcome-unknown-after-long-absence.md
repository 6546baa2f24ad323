# A device that was away for long may never learn whether its change happened

This was a stated limit of 0.4.0. It is fixed only for changes to a user's devices.

**How it shows.** A device sends a change and goes away before the answer. The group goes on for 256 epochs, and relays drop the one that decided it. The change then ends with an error which says that its outcome is unknown.

**Cause.** The roster keeps an outcome for 256 epochs, and a device that skips to a checkpoint sees nothing else.

**What changed.** A revocation, and the seats of a link code or a recovery key, do no harm twice. They are now [signed again, or count as done](record-revocation-reported-refused.md).
For the rest, chapters would have to keep every outcome for good. That was not tried.

**Test.** `a_device_that_was_away_for_long_learns_that_its_change_was_committed`, which is expected to fail.

**Ways that were argued through.** None has been built.

| Way | What stands against it |
|---|---|
| Chapters keep every outcome. | Rosters name chapters by hash, so it needs a new version of the rules, and newcomers fetch them all. A removed device may fetch none. |
| Relays keep a row for each intent of a dropped epoch. | At about 50 bytes and the peak's 20,000 changes a minute, that is 1.4 GB a day at each relay for good. A relay that has skipped to a checkpoint has no rows, and so cannot say "never decided". |
| The device infers it from the roster. | A title that is still its own proves a commit. Nothing proves one that a later change has replaced. |

The most promising is for relays to keep only each device's latest outcomes, and for two of them to sign the answer.
