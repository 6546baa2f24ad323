# Only the last 1,024 removed attachments are freed (open)

A model tester of 6dba9c2 found it, while testing data and storage. After 1,033 removals and a snapshot, relays kept the first ones.

**Cause.** A notice names the newest 1,024 of `Pending::spent`, and nothing leaves that list.

**Not fixed.** A larger number only moves the limit. Devices must learn which releases a confirmed snapshot has named, and name the others.

**Test.** `space::more_removed_attachments_than_one_notice_names_are_all_freed`, expected to fail.
