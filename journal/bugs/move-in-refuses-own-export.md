# The example refused the export of a board with history

**Found by** a model tester of 230106d0.

**How it showed.** `move-in.js` said "8 bytes follow its end".

**Cause.** Such an export ends with a mark, which the example took for further updates.

**Fix.** It reads past the mark, and still refuses anything else.

**Test.** "undone text is exported in its order, and the example moves it" in `web/tests/moving-in.test.ts`.

**Cost.** None.
