# After an editor's fifth command, a link's guests waited

**Found by** a model tester, on the real programs. It came with 91beb382, and no release had it.

**How it showed.** With an editors' link open and the admin away, an editor runs `board set` on one key seven times, each with exit code 0. A guest who then joined got an empty board and exit code 3, until a writer connected. After three commands it read the board.

**Cause.** A command renewed the snapshot before its end only while fewer than four were unconfirmed.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch has no such limit, which was run only in the simulator.

**Test.** None, since the mechanism is gone.
