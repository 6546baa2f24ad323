# A worker that is frozen unwarned can hold the store

**Open.** `another tab takes over from a frozen one under load` hung once. With 10 to 16 copies running at once it hung in 6 of 38 runs, and at 9551f289 it timed out in 3 of 16, so the bug is not new.

**How it showed.** The second tab had taken the lock, but its worker never became the host. A plain read of the store from that page was blocked too.

**Cause.** The frozen worker has a transaction open. [The design](../a-frozen-tab.md) assumed that a tab freezes between two tasks, and a write begins and commits within one. We infer that Chromium can pause a worker inside a task.
A tab that gets the `freeze` event ends its worker, and the test withholds that event.

**Test.** The test probes the store after the freeze. If it is held for ten seconds, the tab is thawed early, all the other assertions must still hold, and only then is the run marked as expected to fail.
A model reviewer found that a first form of this excused too much.
