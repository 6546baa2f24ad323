# Undoing a restore erased a paragraph in Lexical

**Found by** a model tester of 230106d0.

**How it showed.** A plain sentence was replaced by a bold one, restored, and the restore undone. The paragraph was then empty for every member.

**Cause.** Both sentences ended in a full stop, which the restore kept behind a new run's map. The undo left it without a map, and Lexical's repair of that deletes at the wrong place.

**Fix.** A restore [keeps no letter whose run changes](../restoring-inside-editors.md).

**Test.** `web/tests/lexical.test.ts`, which plays random histories in two open editors.

**Cost.** Such letters are copied, so a concurrent deletion of them does not reach the copy.
