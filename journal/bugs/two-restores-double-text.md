# Two restores at once doubled text

**Found by** the developers. The manual named it as a limit.

**How it showed.** Two members shortened "Launch" to "Lau", and restored the earlier version at once. The board read "Launchnch".

**Cause.** Each restore inserted its own copies, under a random client id.

**Fix.** Equal restores [give their copies the same ids](../restoring-inside-editors.md#two-restores-at-once). **Still open** where the two lack different parts of the version.

**Tests.** "two members who restore a version apart get its text once" in `web/tests/versions.test.ts`, whose second part is expected to fail, and `two_writers_who_restore_at_once_bring_lost_text_back_once`.

**Cost.** One hash for each restore. An undo by either member takes back both restores.
