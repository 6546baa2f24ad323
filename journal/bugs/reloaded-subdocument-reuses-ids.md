# An edit in an early `subdocs` listener reused ids

**Found by** a model tester of 230106d0.

**How it showed.** An admin's subdocument became `refused` after it was reloaded.

**Cause.** Yjs gives a subdocument its parent's `clientID` just before it emits `subdocs`. The provider changed that in a listener, which ran after the app's older ones.

**Fix.** That listener is put first.

**Test.** "a subdocument stays synced when it is reloaded, and when its provider is replaced" in `web/tests/documents.test.ts`.

**Cost.** None.
