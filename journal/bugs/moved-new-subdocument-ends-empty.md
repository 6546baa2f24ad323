# A subdocument that was made and moved in one transaction ended empty

**Found by** a model tester of 230106d0.

**How it showed.** One transaction added a subdocument, filled it, and put another with its guid under a different key. That stayed empty, under `saved`.

**Cause.** Yjs does not report a subdocument that one transaction both adds and deletes.

**Fix.** The provider looks for such subdocuments among what a transaction has deleted, and treats each as added and removed. One whose guid does not come back is still not sent.

**Test.** "a subdocument that is made, filled and moved in one transaction keeps its content" in `web/tests/documents.test.ts`.

**Cost.** A pass over the deletions of each transaction that adds a subdocument.
