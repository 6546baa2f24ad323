# Snapshots for a link's guests filled the group

**Found by** a model tester, on the real programs. It came with 91beb382, and no release had it.

**How it showed.** Take a board of 200 kB, a quota of 500 kB and an editors' link, with the admin away. Four overwriting `board set` commands by an editor filled the group, so an attachment of 20 kB was refused. If a guest joined after each, the thirteenth and later ones waited although the editor was online.

**Cause.** Each guest, and each such command, made the editor upload a snapshot. Up to 16 unconfirmed ones were kept and charged.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch frees replaced ones, which was run only in the simulator.

**Test.** None, since the mechanism is gone.
