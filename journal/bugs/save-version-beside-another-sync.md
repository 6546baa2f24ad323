# `saveVersion` failed with all relays up, if another call began a sync

**Found by** a test of the History panel, which failed once on a loaded machine. A model tester of 230106d0 had suspected it from the code.

**How it showed.** `saveVersion` rejected with `unavailable` when `versions()` was called a moment after it.

**Cause.** The core makes a version only while the board is synced. Syncs now queue, so the call's own sync ended just as the next one began.

**Fix.** The call also waits for the syncs that others have begun since.

**Test.** `a version is saved although another call begins a sync meanwhile`.

**Cost.** One more round of witnesses for each such call. An app that overlaps its syncs without a pause draws the wait out.
