# Subdocuments went stale when a provider was replaced

**Found by** a model tester of 230106d0.

**How it showed.** An app made a document's new provider before it destroyed the old one. Loaded subdocuments got no more edits.

**Cause.** The new provider took the old one's inner providers for the app's own, and never heard of their end.

**Fix.** The end of an inner provider is told to every other provider that syncs the subdocument. The end of one that the app made is not, since the app may have given that subdocument a private board.

[A wider rule](second-provider-loses-subdocuments.md) has since replaced this.

**Test.** "a subdocument stays synced when it is reloaded, and when its provider is replaced" in `web/tests/documents.test.ts`.

**Cost.** None.
