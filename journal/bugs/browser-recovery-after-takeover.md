# A recovery stalled when the tab that began it closed

A model tester of 56be720 found it while testing the whiteboard app.

**How it showed.** A user entered the recovery key in two tabs, and closed the first before the boards had arrived. The second waited to be let in, and did not ask for the key.

**Cause.** The device holds the key only in memory, and only the worker that set the device up used the one given to `open()`.

**Fix.** A client that was opened with a recovery key gives it to every host that it meets.

**Test.** "a recovery goes on in another tab that was given the key", in `web/tests/tabs.test.ts`.

**Cost.** One call for each host.
