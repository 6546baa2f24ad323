# Undo after a restore doubled words, or took back an older step

**Found by** a model tester of 230106d0.

**How it showed.** "Launch" was shortened to "Lau" and restored. Undo made it "Launchnch".

**Cause.** Nothing linked the restore's copies to their originals, and the restore was no step of its user's history.

**Fix.** [Copies name their originals](../restores-that-name-their-originals.md), so the rule that keeps one copy of each letter covers them. A restore is now its page's own transaction. Undo therefore takes it back, and the page frees the images that it took off, which a newcomer could read before.

**Test.** `Undo does not double the words that a restore has brought back`, and two that begin with `Undo takes back one’s own restore`.
