# A device that returns during a split calls itself cut off at once

**Open.** Release 0.8 has it too. **Found by** a model tester, with the npm package.

**How it shows.** Two near relays are split from three far ones. A device has been offline for 4 s, and can then reach all five. If a near relay answers first, the device is `cut-off` within 0.15 s, and stays so for 3.5 s or more.
An edit that follows its own removal of a member therefore goes out under the old key. The removed user read it in 9 of 16 tries, in 5 of 8 on 0.8, and in none of 8 without the split.

**Cause.** We have only read the code. `Link::cut_off_at` waits for no relay whose last dial has failed. Here those dials failed because the device itself was offline.

**A possible fix.** Count only dials that have begun since the device came online. There is no test yet.
