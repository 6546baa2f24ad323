# A removed attachment stayed for good on a quiet board

A model tester of 0.5.0 removed 20 MiB, and relays still copied it to new nodes 31 days later.

**Cause.** Only a snapshot frees an attachment, and relays asked for one only after 5,000 records. They also forgot a proposal on a board with fewer, once nobody had been there to confirm it.

**Fix.** A removal counts as a deletion, and leads to a [renewal](../renewing-snapshots.md). Relays seek a confirmation on a board of any size.
The script is `a_removed_attachment_is_freed_on_a_quiet_board`, and the planted bug is `removal-leads-to-no-snapshot`.
