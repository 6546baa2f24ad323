# A signer that kept its board open never audited its snapshot

**Found by** the author of [the audits](../auditing-snapshots.md#signers), who listed it as a known issue.

**How it showed.** A lone writer made a wrong snapshot, and kept the board open. Nobody objected, and relays erased the saved edits under it a day later.

**Cause.** A signer audited only when it next opened the board. An audit at once had been tried, and made faulty signers answer their own objections before any sound reader could act.

**Fix.** A signer audits after six hours at the latest. Readers have had their turn by then. If the signer is still faulty its new round is wrong too, but each objection keeps the records for another day.

**Cost.** One download and one fold in six hours, for a signer with the board open. A signer that is still faulty then makes readers rebuild their boards once more. One script of undoing showed that, and now has its signers waive their audit, as three others do.

**What stays.** Nobody audits a board that all its readers keep closed for that day.

**Test.** `so_does_one_that_keeps_the_board_open`.
