# A backlog of several quotas kept a group full for good

**Found by** [seeds with a small quota](full-groups-in-seeds.md).

**Cause.** Only a snapshot frees space, and its signers' edits must be saved first. Relays promise room for those up to a ceiling, or a writer with changed code could fill the disks. A larger backlog used all of that room, and nothing could follow it.

**Fix.** A backlog that is much larger than its board has deleted most of itself. So a device that is refused replaces it by one edit without that content (`outbox/condensing.rs`), and drops a snapshot that has become too large.
The new edit goes first, in a stream of its own, and the old ids follow as empty edits.

- Pruning each edit in place would call one saved before the edit that had replaced it. If that one were then refused, the first would be lost.
- Putting the content under the first old id would give that number two meanings, if a copy had already got out.
- Dropping the old ids would leave the author's count of its stream ahead of everyone's, and no snapshot of its own would be confirmed.
- A snapshot of the saved state alone needs a second copy of the board, and a notice that overtakes edits. It would also fix what remains, but it changes how every board is stored, and was not built.

That passed the script, and failed 8 of 32 new seeds, in which writers go on overwriting through restarts and outages. Each attempt at a snapshot had used up more of the room.

| Cause | Fix | Seeds that still failed |
|---|---|---|
| A promise was for all that a snapshot would free, so later edits used it. | It covers only the edits ahead of the notice. No further one is made while a trim is due. | 1 of 32 |
| The larger request from before the condensing stayed in force. | The last request counts. | 6 of 128 |
| Usage was counted in steps of 256 KiB, so each promise was overdrawn by one. | The step is 16 KiB for a full group. | 3 of 128 |
| Blobs upload side by side, so later edits took the room of earlier ones. | At the quota they go in order. | |
| A snapshot that could never fit took room until it was refused. | A snapshot or backlog gets in only if it takes at most two thirds of what is left. | |
| A relay went on asking writers to confirm a snapshot whose following records it had trimmed, and asked for no new one. | It passes over such a snapshot. | 0 of 128, with the two above |

The script with two writers then failed at 7 of 12 other seeds, with slightly different timing. A promise counted as freeable only the blobs that its own device named, so each writer was kept out by the other's leftovers.
Relays now note which blobs are large edits or snapshots, in a small row for each, and count them all but the device's own snapshot. 40 of 40 seeds pass.

**What remains.** A writer whose unsaved content is live, and does not fit, cannot confirm a snapshot. If no other user can, the group frees nothing until that writer deletes the content or is made a viewer.
The test is `a_writer_with_more_unsaved_content_than_fits_confirms_a_snapshot`.

**An attempt at that.** In [the patch](backlog-past-the-quota.patch), such a writer counts its unsaved edits on both sides of its check, and sends its confirmation ahead of them. Relays take a confirmation up to the group's ceiling, since they had refused that too.
The test then passes. We also measured what another writer gains, who removes an attachment of 480 kB from a group with a quota of 500 kB and then makes edits of 10 kB.

| The backlog | | The attachment is freed | The other's edits saved, in 10 minutes each |
|---|---|---|---|
| 100 edits of 30 kB | Without the patch | No | None |
| | With it | Yes | None. The backlog is 17 edits shorter. |
| One edit of 3 MB | Without the patch | No | None |
| | With it | Yes | None |

The backlog takes whatever is freed, as its author's right to write allows, so the group is as full as before. Keeping room for others needs a share of the quota for each writer, which is a new feature.
The patch also weakens the check that guards saved edits: an unsaved edit that publishes others' content again would hide that the snapshot lacks it, and relays would then trim their only copies. So we left it out.

**Cost.** At the quota, a device passes over its backlog when that has grown, and uploads one large edit at a time. A full group's usage is written for every 16 KiB. `MakeRoom` has one more field.

**Tests.** `backlogs_of_several_quotas_are_saved`, in `crates/sim/tests/space_seeds.rs`, and the scripts in `crates/sim/tests/edits/at_the_limits.rs`.

## A closed board's backlog

A model tester suspected that small edits stall after a condensed backlog. The real programs did not show that in 64 edits, but `sync` exited with 3 in all 8 homes until some command had opened the board. Only an open board condenses.
A device whose edits are refused for the quota now opens the board by itself, once for each growth of the backlog, as it does to confirm a snapshot. `a_backlog_past_the_quota_is_saved_while_its_board_is_closed` shows it.

## Later

Snapshots became [folds of the logs](../snapshots-as-folds.md), so a writer confirms one whatever it has yet to send. `a_writer_with_more_unsaved_content_than_fits_confirms_a_snapshot` passes.
