# After a fast clock was mended, a later offline `board set` lost

**Found by** a model tester, on the real programs, in six keys of six. It came with c7b4c010, and no release had it.

**How it showed.** Use a device online with a clock that is 60 s fast, mend the clock, and let over 60 s pass. Another device sets a key offline, and this one does so just afterwards. The earlier value won, although both clocks were right.

**Cause.** The device had stored its clock's lead, and took that off until it was next online.

**Fix.** That change was undone, so [the bug that it was for](offline-set-loses-to-an-older-value.md) is open again.

**Test.** None, since the mechanism is gone.
