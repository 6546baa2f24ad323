# The app said several untrue things

A model tester found these. Their tests are in `web/tests/app-truth.test.ts` and `app-undoing-restores.test.ts`.

- **A visit marked a board unread,** since a visitor's page wrote its name into the document. It now does so only once it has edited, and every user puts its name in the list of members. That costs one commit for each member of a board.
- **A new browser claimed the only copy of a deleted space.** The device now says whether it has any of it.
- **An unsent title was “May be out of date”.** It is now “On this device only”. In a space, other unsent work has the same effect while relays are out of reach.
- **A space became a plain board** when its last further board was purged. The device now says whether a group has purged any.
- **Nobody was told of another's restore,** and of two at once both reported success. Writers now get a notice that points to History, which replaces their own.
- **Expected refusals were “Something went wrong”.** A refusal that no pattern knows is now explained by its code.
- **Long titles were cut off** beside a one-click Trash button. They now wrap.
