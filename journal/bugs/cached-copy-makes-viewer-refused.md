# A viewer's cached copy counted as its edit

**Found by** a model tester of 230106d0.

**How it showed.** A viewer applied its own cached copy of formatted text, and got `refused`, a `reset` and a failing `signOut()`.

**Cause.** Yjs deleted redundant format marks after the update, in a local transaction.

**Fix.** The same as for [an undone restore](undone-restore-loses-formats.md). A copy that is loaded into a typed root before the provider exists is still tidied by Yjs, and that deletion still counts as an edit.

**Test.** "neither a cached copy nor a restore makes Yjs delete formats" in `web/tests/documents.test.ts`.

**Cost.** None.
