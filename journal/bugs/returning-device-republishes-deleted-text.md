# A returning device sent deleted text to a newcomer

**Found by** a model tester of 0.8.0, on the real programs. We found the last two causes below by reading, and scripts confirmed them.

**How it showed.** An editor was removed and added again while it was offline. On its return it published another's old edit as its own, and a newcomer stored text that had been deleted before its add.

**Causes.** Each put an old edit into a new record, beyond the snapshot that hides the first.

1. A rebuild forgets the records that own edits may build on. The device published them all before it had read anything.
2. A saved edit that lacked its third receipt was sealed again in the new epoch. An honest newcomer passes over that repeat, but it is sent the record and holds its key.
3. No later share counted such a repeat as something to hide.

**Fix.**

1. Own edits are sent at once, and are called saved only once the board has been read again. The device then publishes what that reading lacks. Other copies of others' edits leave out what the board has deleted.
2. If a user has joined since an edit was saved, the queue waits for a sync, for 2 s at most, and drops the edits that a majority holds. The row of an edit's receipts now has its epoch.
3. A repeat joins the residue of a board that has ever had a deletion. A share also waits for the receipts of own edits that it finds in a log.

**What failed.** We first let later edits pass a saved one that waited. Two relays that lacked the earlier edit then saved a later one, and a synced board lacked it, which the simulator's check caught. We also first waited after every restart, and short visits then ended before their snapshots began.

**Cost.** An edit that is made during a rebuild is saved only after the reading. After a restart or a failover that follows a join, a board's edits can wait one sync.

**What is left.** An author that never got its receipts sends the edit again, since nothing else can save it. So does one whose sync takes over 2 s. A newcomer with changed code can read that copy, and later newcomers cannot.

**Tests.** `a_device_that_returns_publishes_nothing_that_was_deleted_in_its_absence`, `an_author_that_returns_sends_a_newcomer_nothing_that_a_snapshot_has_merged`, `an_admin_that_sends_its_edits_again_shares_none_of_what_they_deleted` and `a_later_share_hides_the_repeat_of_an_edit_that_an_earlier_one_had_hidden`.
`an_author_that_has_missed_its_receipts_sends_a_newcomer_nothing_that_a_snapshot_has_merged` is expected to fail.
