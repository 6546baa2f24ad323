# Undo of a restore wiped words

A model tester found it before the release. Words that were there before and after a restore went with its Undo.

**Cause.** The step's insertions were widened to all copies of the same letters, also those that it had deleted, and Yjs does not bring back what a step both made and deleted. The Undo also took the only copy of words that their deleter had brought back since.

**Fix.** A step takes back neither kind, nor later what its Undo has typed again.

**Tests.** `Undo and Redo of a restore keep the words that were there before and after it`, `Undo of a restore keeps the words that their deleter has brought back too`.
