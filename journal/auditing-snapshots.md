# Auditing snapshots

**The problem.** A wrong snapshot could be [undone](undoing-a-snapshot.md) for a day, but only if a person noticed. Those who have read the edits see nothing wrong, and newcomers do not know what is missing.
`a_member_that_has_read_the_edits_objects_to_a_wrong_snapshot_by_itself` showed that. Only the chosen design was built.

| Option | Verdict |
|---|---|
| Compare a digest in the notice | It needs no download. But the faulty code writes the digest, and a busy board is never at the snapshot's heads. |
| Compute the snapshot again, as its second signer does | It is exact. It downloads two snapshots and all records between them, and relays stop offering the base once they trim. |
| Compare the snapshot with the own board | The own board has later edits, so an omission shows only on a board that has been quiet since. |
| Fold the snapshot with the later records, and compare that with the own board before and after | Chosen. It is what a newcomer gets, it works while people type, and writers' code for folds does the work. |

## Never objecting to a right one

The own board can differ from a right fold. It may hold unsent or refused edits, a removed writer's records that are in doubt, records that it borrowed, or rival copies. The audit waits for the first, and does not judge while any of the others may matter.
Every simulated run now fails if a device finds a snapshot wrong that the test has not spoilt.

A mistake may be past mending, and a writer's objections are answered at once. So the pause after a failed audit grows fourfold, which gives six objections on the first day and about ten in a year.

A snapshot that releases a file of a version which its writers did not know is no mistake. A new round saves the file all the same, so a device objects once for it.

## What was nearly missed

- Devices took a confirmed notice's releases as true, for the sake of release 0.4. A wrong release would so have become part of the board that it is compared with.
- A viewer that has objected reads only the earliest snapshots, and so never entered the new round. The first audit demanded the same round, and let a wrong answer pass.

## Cost

A reader downloads each snapshot that others sign, within 64 bytes a second or once in four hours, and encodes its board twice. A command may wait for that before it exits. None of this is measured under load.

## What stays

Signers do not audit, so a board with no further reader has only its second signer's check. A closed board is audited when it is next opened.
[Letting signers audit](auditing-snapshots-by-signers.patch) takes one line, and `a_signer_objects_to_its_own_wrong_snapshot` then gets its edit back. It is not applied, since three of the 53 other scripts that were run then fail.
One only lacks the simulator's excuse for a wrong snapshot. In `after_one_objection_every_member_gets_the_edit_back_and_right_boards_are_left_alone` the boards' rebuilds differ, and in `an_objection_that_comes_too_late_costs_no_device_its_good_copy` a good copy is lost or rebuilt. Neither is traced. Each audit would also cost a signer one more fold.
A board whose logs a relay has forked is not audited, since its readers may rightly have followed different stories. That has no test yet.
