# Retired logs were news on a closed board

**Found by** a model tester, in [a record of real clients under load](../load-check-of-folds-and-retention.md). Each of three runs had `Changed` events for boards without an unseen edit, seven in all.

**Cause.** Two changes met. A cursor no longer names retired logs, and a relay keeps their records for a day. So the page that a device fetches to look for news began with those logs from their start.
It held no new record, which the device took for a relay that withholds, and that counts as news. An own edit just before closing was enough to set it off.

**Fix.** Reading a retired log names it again. A page that does so now counts as progress, and the next fetch gets past it. Naming every retired log at once would make fetches grow with crashes again.

**Test.** `retired_logs_are_no_news_on_a_closed_board_and_hide_none`.

**Its second half.** If records were erased while the board was closed, the device could not look at them, and called that news. They could be only notices, or a mark for logs that it had read.

| Option | Verdict |
|---|---|
| Fetch the list of retired logs | It explains a mark, and not erased notices or fences. |
| Put a digest of the streams into each notice | A third signed form, and no help for snapshots that exist. |
| Read the board in the background, and count the edits that this merges | Chosen. It is the rule that checks of snapshots already used, and it judges a snapshot as an open board does. |

So what a peek cannot settle is no longer news, whatever the reason. It costs one download of the snapshot, only on a board that the device already stores. A single relay's claim that outlasts the sync still counts as news. So do records that contradict a witness, and a reading that has not ended after five minutes at a relay that is failing. Without those, a liar which the device cannot leave hid an edit, as an existing script showed.

**Tests.** `a_closed_board_that_has_read_every_edit_reports_no_change_across_a_retirement`, `nor_are_logs_that_were_retired_and_erased_while_it_was_closed` and `an_edit_that_only_a_snapshot_still_holds_is_news`.
