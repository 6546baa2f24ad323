# A second restore dropped words

A model tester found it before the release. "Pay Ann 100, Pay Bob 200" was deleted, restored, cut to its second half and restored again, and came back without its second "Pay".

**Cause.** The restore kept the copy of the second "Pay" as the first, and copied the second again. Providers and the app then dropped one as a double.

**Fix.** Providers drop nothing. The app notes reused copies with each restore, at a few bytes each, and never drops a restore's copy.

**Tests.** `a second restore brings back words and items that repeat`, `words that repeat outlast a restore among copies, and each Undo after it`.
