# A device that was away for long may never learn whether its change happened

This was a stated limit of 0.4.0. [Rules version 4](../rules-version-4.md#outcomes-after-a-long-absence) has fixed it. What follows is how it stood in 0.5.0.

**How it shows.** A device sends a change and goes away before the answer. The group goes on for 256 epochs, and relays drop the one that decided it. The change then ends with an error which says that its outcome is unknown.

**Cause.** The roster keeps an outcome for 256 epochs, and a device that skips to a checkpoint sees nothing else.

**What changed.** A revocation, and the seats of a link code or a recovery key, do no harm twice. They are now [signed again, or count as done](record-revocation-reported-refused.md).
A title, a name and a link are now reported as committed if the checkpoint's roster holds their very bytes, with the checkpoint's epoch. That is all that a roster can prove:
another admin may have made the same add, removal or role, and a later change leaves no trace of an earlier one. Reporting "committed" whenever the state matches would tell an admin that its add worked when it was refused.

**Tests.** `a_device_that_was_away_for_long_learns_that_its_change_was_committed` passes. `a_device_that_was_away_for_long_learns_of_a_change_that_left_no_trace` is expected to fail.

**Ways to fix the rest.** None has been built.

| Way | What stands against it |
|---|---|
| Chapters keep every outcome. | Rosters name chapters by hash, so it needs a new version of the rules, and newcomers fetch them all. A removed device may fetch none. |
| Relays keep a row for each intent of a dropped epoch. | At about 50 bytes and the peak's 20,000 changes a minute, that is 1.4 GB a day at each relay for good. A relay that has skipped to a checkpoint has no rows, and so cannot say "never decided". |
| Relays keep each device's outcomes until it has seen them. | They do not know what it has seen. The rows would have to move with shards, be refilled after a lost disk, and be signed by two relays, since the epoch that proves them is gone. That is a new kind of stored state, for an error that is honest and takes 90 days to appear. |

**Later.** A relay that was refilled from a checkpoint knew of past writers only, and so told a removed viewer no outcomes. It now also notes each device for which the roster keeps some, at one row each.
The test is `a_removed_viewer_learns_its_outcome_from_relays_that_were_all_refilled`.

**A backup whose original has gone on** learned nothing, since the original's next intent made the roster forget the commit. Under version 5 the roster keeps each device's last 16 commits even once they are seen.
That costs at most 208 bytes for a device that has made so many changes, and 13 for one that has only set its name. The test is `a_backup_learns_an_old_outcome_that_its_original_has_seen`.
`so_does_one_whose_original_has_made_sixteen_changes_since` is expected to fail. To pass it for any number, every outcome would be kept for good, which was [rejected](../rules-version-4.md#outcomes-after-a-long-absence). The device says that it cannot know, so no answer is wrong.
