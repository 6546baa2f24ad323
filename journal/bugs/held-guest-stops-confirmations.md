# A full group with a waiting guest stayed full

**Found by** a model tester, on the real programs, three times of three. It came with 91beb382, and no release had it.

**How it showed.** Let 15 guests [fill a group](guests-fill-the-group.md), and then run `board watch` as both the admin and the editor. After 90 s the last guest still waited, and edits of 20 kB were refused. With nine guests, of whom none waited, the admin's return made room.

**Cause.** While a guest was held, relays asked only for a new snapshot, which had no room. They never asked for the confirmation that would have made room.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch still has the fault.

**Test.** None, since the mechanism is gone.
