# Short visits never finished shredding

**Found by** us, from the [times of a copy](../shredding-in-a-browser.md#cost).

**How it showed.** If every visit was shorter than one copy of the store, what had been erased stayed in the browser's files for good.

**Cause.** Each host deleted the unfinished copy, since it could not tell which commits that had missed.

**Fix.** Each write to a copy stores how far it has come, with the host's term and the store's count of commits. The next host goes on if those match the store and nothing has been erased since, and first adds its own commits so far.
Making room deletes rows without a commit, so it takes away the store's mark. A tab that ends between a commit and its repetition in the copy still costs that copy.

**Test.** "visits that are each too short for a copy of the store finish it together" in `web/tests/browser-files.test.ts`.

**Cost.** One small row more in each write to a copy.
