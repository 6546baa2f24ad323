# A closed board's news waited for the end of a snapshot's check

**Found by** a model tester, in [a record of real clients under load](../load-check-of-folds-and-retention.md). A device merged 42 unseen edits in the background, and its app opened the board 3 s later without having been told.

**Cause.** A board that is open in the background stored that it had news, and told the app only when it closed. That takes at least 3 s and up to 5 minutes, and renewals have made it common.

**Fix.** The app is told when the edit is merged.

**Test.** `news_does_not_wait_for_the_end_of_such_a_check`.
