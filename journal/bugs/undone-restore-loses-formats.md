# Undoing a restore did not bring formats back

**Found by** a model tester of 230106d0.

**How it showed.** After two members had edited one word at once, a restore and its undo left bold text plain.

**Cause.** Yjs took the restore for a remote change, and deleted format marks in a second transaction, which the undo manager did not track. The provider stopped that only for its own origin.

**Fix.** The provider stops the tidying after every transaction.

**Test.** "neither a cached copy nor a restore makes Yjs delete formats" in `web/tests/documents.test.ts`.

**Cost.** Redundant marks from other sources stay, as those from the board did already.
