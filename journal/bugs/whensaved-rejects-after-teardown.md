# `whenSaved()` rejected after a saved document was destroyed

**Found by** a model tester of 230106d0.

**How it showed.** With one subdocument, destroying the provider and the document made it reject with `unsaved`.

**Cause.** Any later transaction counted as a missed edit, and Yjs runs an empty one for each subdocument that it unloads.

**Fix.** Only a transaction that has inserted or deleted something counts.

**Test.** "whenSaved() resolves after a saved document with a subdocument has been destroyed" in `web/tests/documents.test.ts`.

**Cost.** None.
