# Only the last 1,024 removed attachments were ever freed

A model tester of 6dba9c2 found it, while testing data and storage. After 1,033 removals and a snapshot, relays kept the first ones for good.

**Cause.** A notice names the last 1,024 of `Pending::spent`, and that list never changed its order.

**Fix.** A reader moves what a confirmed notice names to the front of the list, so the next snapshot names the others. A larger number would only move the limit. Taking them out of the list was rejected, since a relay may not have acted on that notice, and the list also tells which attachments are removed.

**Test.** `space::more_removed_attachments_than_one_notice_names_are_all_freed`.

**What remains.** One snapshot still frees at most 1,024, and the rest wait for later ones, which come only with more edits. The tester's script waits for one snapshot only. The list still grows by 16 bytes for each removal.

**Cost.** One signature check and one sort for each notice read.

**A second opinion.** A model tester judged the original case right, since the manual promises to free an attachment after the next snapshot. On real processes it also saw no further snapshot within 135 more edits and 90 s, in one run of two. So the bug is open.
