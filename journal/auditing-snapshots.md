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

## Signers

At first signers did not audit, so a board with no further reader had only its second signer's check.

| Option | Verdict |
|---|---|
| [A signer audits like any reader](auditing-snapshots-by-signers.patch) | Built. Five scripts of undoing failed. A signer that is still faulty objects, and answers with another wrong round. Readers were rebuilt twice instead of once, and one script's viewer no longer kept its good copy untouched. |
| A signer audits when it next opens the board | Chosen. A fault in its memory has gone by then, and an upgrade may have mended its code. `a_signer_objects_to_its_own_wrong_snapshot` passes. |

That costs a signer one download of the snapshot and one fold, within the same budget. A signer whose code is still faulty after a restart does begin such rounds, as it would for any reader's objection.
Three scripts of undoing restart their signers before a person objects. They now have the signers waive their audit, so that the person's objection is still the only one.

## Two stories

A board whose logs a relay has forked was not audited, since its readers may rightly have followed different stories. The audit now judges it whenever the fold and the own board have reached the same edits of every stream, and otherwise tries again later.
`a_reader_objects_although_a_relay_has_told_two_stories` shows it. On such a board, a snapshot that also understates how far it has read a stream passes for one of another story.

## What stays

A closed board is audited when it is next opened. A signer that keeps its board open [audits after six hours](bugs/signer-never-audits.md).
