# A full Firefox stopped the device again and again

**Found by** a model tester, on the real programs.

**How it showed.** A store was given its key while storage was full. The device restarted once a second, and sent nothing until there was room. In other runs `open()` rejected with "a database that did not allow mutations".

**Cause.** After a lack of room, Firefox makes a connection's next transaction one that may only delete, as its source shows. A commit that lacks room is followed by such deletions, but a failed encryption, shredding or claim was followed by a write.
We first suspected that the deletions themselves failed, and a trace showed otherwise.

**Fix.** A write that gets such a transaction leaves it empty, and begins another. The tester's case then passed three times of three.

**Test.** `a transaction that may only delete, as Firefox makes after a lack of room, does not stop the device`. It imitates Firefox in Chromium.
