# A second provider called subdocuments saved that went nowhere

**Found by** a model tester, on the real programs. Release 0.6.0 has it too.

**How it showed.** An app closed its client, opened it again and gave the same document a new provider. Later edits of loaded subdocuments were lost, while the state said `saved`. So they were beside a provider that was disconnected, or for another group.

**Cause.** A provider left a subdocument to any provider that had not been destroyed. [An earlier fix](replaced-provider-drops-subdocuments.md) covered only the destruction of the first.

**Fix.** A provider leaves a subdocument only to one that the app has made, and whose client is open. Otherwise it makes its own. That rule replaces the earlier fix.

**Test.** `subdocuments-node.test.ts`.

**Cost.** Two providers of one document each have a provider for every loaded subdocument.
