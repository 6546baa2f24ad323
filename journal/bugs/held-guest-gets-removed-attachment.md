# A waiting guest downloaded a removed attachment

**Found by** a model tester, on the real programs, twice of twice. It came with 91beb382, and no release had it.

**How it showed.** With a link open, a writer removes an attachment and is gone before its renewal. A guest joins, and runs `attachment get` with that id. It got the file.

**Cause.** By reading, relays held back only the blobs of snapshots, and a held device could not read the removal.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch still has the fault.

**Test.** None, since the mechanism is gone.
