# An edit just after a visit was never unread

**Found by** a model tester, in Node.js on real relays.

**Cause.** The package keeps a board open for 2 s after its last provider, and opens one to fetch an attachment. The core took whatever an open board merged as seen.
So such an edit got no mark, and on a board that is kept current no `refreshed` event.

**Fix.** The worker tells the core whether the app looks, and the core notes how many of other devices' edits the board had when it last did. Any more are news, as on a board that the core has opened by itself.
Our first fix kept that count in the worker and compared it on closing the board. A device that stopped sooner had stored the edit and no mark, and had lost the earlier mark of a board that it opened for an attachment.
The mark is now written in the turn that merges the edit.

**Tests.** `an edit that comes just after a visit is unread, also once an attachment has been fetched`, and `what_an_unwatched_board_merges_is_news_even_if_the_device_stops_with_it_open`.
