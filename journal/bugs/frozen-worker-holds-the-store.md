# A worker that was frozen unwarned held the store

**Found by** the test `another tab takes over from a frozen one under load`. With 10 to 16 copies running at once it hung in 6 of 38 runs, and at 9551f289 it timed out in 3 of 16.

**How it showed.** The second tab had taken the lock, but its worker never became the host. A plain read of the store from that page was blocked too.

**Cause.** The frozen worker had a transaction open. [The design](../a-frozen-tab.md) assumed that a tab freezes between two tasks, and a write begins and commits within one. We infer that Chromium can pause a worker inside a task.
A tab that gets the `freeze` event ends its worker, and the test withholds that event.

**Fix.** Chromium still delivers broadcasts to a frozen page, which had once been a nuisance. A tab that gives up on the host now says so, and the host's page ends its worker, which aborts the transaction.
If a browser stops a page altogether and keeps its transaction, no other page can end that.

**Tests.** "a tab that is frozen in the middle of a write holds up no other, without a warning" holds a transaction open, so it meets the bug without luck.
The test under load used to thaw the tab and excuse itself when it met the bug, and no longer does.

**Cost.** None.
