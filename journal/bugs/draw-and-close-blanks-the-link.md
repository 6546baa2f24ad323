# Guests saw an empty board after its author had drawn and left

**Found by** a model tester, on the real programs, three times of three. It came with 91beb382, and no release had it.

**How it showed.** In the app, make a link, draw three rectangles, wait for "Saved" and close the tab within a few seconds. Every guest then had "Loading the board…" until a writer returned, with no reason given. If the author stayed for 25 s, guests read the board.

**Cause.** Drawing overwrites values, so each shape counted as a deletion. All but the first waited for the pause between renewals, and a closing tab renews nothing.

**Fix.** The [holding of a link's guests](../holding-a-links-guests.md#why-it-lost) was taken out. The patch still has the fault.

**Test.** None, since the mechanism is gone.
