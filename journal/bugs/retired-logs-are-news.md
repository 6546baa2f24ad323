# Retired logs were news on a closed board

**Found by** a model tester, in [a record of real clients under load](../load-check-of-folds-and-retention.md). Each of three runs had `Changed` events for boards without an unseen edit, seven in all.

**Cause.** Two changes met. A cursor no longer names retired logs, and a relay keeps their records for a day. So the page that a device fetches to look for news began with those logs from their start.
It held no new record, which the device took for a relay that withholds, and that counts as news. An own edit just before closing was enough to set it off.

**Fix.** Reading a retired log names it again. A page that does so now counts as progress, and the next fetch gets past it. Naming every retired log at once would make fetches grow with crashes again.

**Test.** `retired_logs_are_no_news_on_a_closed_board_and_hide_none`.

**Still open.** If logs are retired and erased while the board is closed, relays name only a mark, and only the snapshot says what that stands for. The device calls it news, as it does all that it cannot look at.
A fix would fetch the list of retired logs. `nor_are_logs_that_were_retired_and_erased_while_it_was_closed` is expected to fail.
