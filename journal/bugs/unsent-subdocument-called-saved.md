# After a restart, a provider said `saved` while a subdocument's edit had reached no relay

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** A user typed in a subdocument offline, and restarted the app. The outer provider was `saved`.

**Cause.** It asked only the providers of subdocuments that it had loaded itself.

**Fix.** The device stores which board each synced subdocument lies under, before its first edit. The host adds their pages of [the ledger](../ledger-of-unsafe-work.md) to the outer provider's state, in every tab.

**Test.** "after a restart, a document is not `saved` while an unloaded subdocument has a waiting edit", in `web/tests/spaces.test.ts`.

**Cost.** One small row for each subdocument that was loaded. Work that release 0.6 left in a subdocument has no such row. The upgrade marks it, and it counts for every document of its group that syncs subdocuments, until it is loaded again. `a_subdocument_with_work_of_an_earlier_release_may_lie_in_any_document` shows the mark.
