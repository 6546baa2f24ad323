# A read of a removed upload never ended

**How it showed.** A model tester of 230106d0 found it. A reader with no provider went on waiting after the author had removed the file.

**Cause.** The package closed the board after 2 s, and only an open board hears of removals.

**Fix.** The board stays open while a read waits.

**Test.** `a read that waits for an upload ends when the attachment is removed` in `web/tests/versions.test.ts`.

**Cost.** None.
