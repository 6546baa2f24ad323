# A refused edit stayed in a synced document

**Found by** a model tester of 230106d0.

**How it showed.** A keystroke crossed its author's removal. He was added again as a viewer, and his document kept it without a `reset`.

**Cause.** The host decided on the reset only when it turned the edit down, and a former member gets none.

**Fix.** The view remembers such an edit, and is reset whenever its user is a viewer.

**Test.** "after a removal no provider is writable, and one with a late edit is reset on return as a viewer" in `web/tests/documents.test.ts`.

**Cost.** None.
