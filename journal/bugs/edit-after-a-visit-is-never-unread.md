# An edit just after a visit was never unread

**Found by** a model tester, in Node.js on real relays.

**Cause.** The package keeps a board open for 2 s after its last provider, and opens one to fetch an attachment. The core took whatever an open board merged as seen.
So such an edit got no mark, and on a board that is kept current no `refreshed` event.

**Fix.** The worker notes how many of other devices' edits the board had when the app last looked, and closes it with that count. Any more are news, as on a board that the core has opened by itself.
A device that stops within those 2 s still misses the mark.

**Test.** `an edit that comes just after a visit is unread, also once an attachment has been fetched`.
