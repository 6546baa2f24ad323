# Only the last 1,024 removed attachments were ever freed

A model tester of 6dba9c2 found it, while testing data and storage. After 1,033 removals and a snapshot, relays kept the first ones for good.

**Cause.** A notice names the last 1,024 of `Pending::spent`, and that list never changed its order.

**Fix.** A reader moves what a confirmed notice names to the front of the list, so the next snapshot names the others. A larger number would only move the limit. Taking them out of the list was rejected, since a relay may not have acted on that notice, and the list also tells which attachments are removed.

**Test.** `space::more_removed_attachments_than_one_notice_names_are_all_freed`.

**That was not enough.** Later snapshots came only with more edits, so the tester's script still failed. A model tester judged the script right, and saw no further snapshot within 135 more edits and 90 s.

**Second fix.** A notice begins with the blobs that no earlier one has named. So if it is full and its last blob was not freed before, the relay notes that there may be more, and asks for the next snapshot as soon as it has trimmed.
Asking after every full notice would never end, since the list does not shrink. A reader that loads a snapshot now takes the list's order from it, because it will not read the notices under it.

**Test.** `snapshots::freeing::more_removed_attachments_than_one_notice_names_are_freed_without_further_edits`: 2,100 are freed by exactly three snapshots. The tester's script passes on real processes.

**Cost.** One signature check and one sort for each notice read, and a snapshot for each 1,024 removals. The list still grows by 16 bytes for each removal.
