# A recovery began with "No boards yet"

**Found by** a model tester, who reloaded the app at each stage of a recovery.

**How it showed.** After typing in a recovery key, the user read "No boards yet" until the relays had named the boards, and for as long as the browser was offline. Nothing said to keep the page open.

**Cause.** The app told of a recovery only while some board was known to wait for it.

**Fix.** It also does while the recovery is under way and knows of no board.

**Test.** `web/tests/secrets.test.ts`.
