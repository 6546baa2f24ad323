# A restore blanked a paragraph in open Lexical editors

**Found by** a model tester of 230106d0.

**How it showed.** One writer changed a greeting, deleted a line break and restored. The binding emptied the paragraph, and deleted part of it from the board.

**Cause.** The restore put a line break ahead of letters that it deleted. Lexical drops the letters that a line break splits off, and the deletion then takes others.

**Fix.** A restore [adds and removes whole runs](../restoring-inside-editors.md), behind the letters that it replaces.

**Test.** `web/tests/lexical.test.ts`, which plays random histories in two open editors.

**Cost.** None.
