# A preloaded document was called saved too soon, or never

**Found by** a model tester, on the real programs. The second case came with [a fix](import-exits-0-for-unsaved-content.md) in a622afad, which had left the first.

**How it showed.** With one relay up, give a second provider a copy of a document that has another member's unsaved edit. Its state was `local`, but `whenSaved()` resolved at once, twice of twice.
Or cache a document with another's edit that came live and is at all five relays. Stop three relays, restart the app with that document, and edit. The edit was saved, but the state stayed `local` throughout the outage, three times of three.

**Cause.** Only the worker knew of such borrowed content, and `whenSaved()` asked the core. The worker judged that content only after a sync, which needs three relays.

**Fix.** The device takes such content for its own work as soon as the app waits for it, or it has caught up without a majority. The tester's script was not run again.

**Test.** The test of borrowed content in `web/tests/provider.test.ts` has the first case. None has the second.
