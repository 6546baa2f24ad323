# A browser whose device code had expired was told that it was revoked

**Found by** a model tester of the app.

**How it showed.** A new browser entered a code while offline, and made a board. When it came online an hour later, the board said that it had been revoked, and "Saving…" for ever.

**Cause.** The board's banner had one sentence for all four ways in which a browser can be shut out, and the indicator did not look at them.

**Fix.** The banner uses the home page's words, and the indicator says "Not saved".

**Test.** "so does a board that was made offline with that code", in `web/tests/account.test.ts`. It uses a spent code, which needs no clock. Only the tester's script was run before the fix.
