# A second provider called subdocuments saved that went nowhere

**Found by** a model tester, on the real programs. Release 0.6.0 has it too.

**How it showed.** An app closed its client, opened it again and gave the same document a new provider. Later edits of loaded subdocuments were lost, while the state said `saved`. So they were beside a provider that was disconnected, or for another group.

**Cause.** A provider left a subdocument to any provider that had not been destroyed. [An earlier fix](replaced-provider-drops-subdocuments.md) covered only the destruction of the first.

**Fix.** A provider leaves a subdocument only to one that the app has made. Otherwise it makes its own. That rule replaces the earlier fix.

A second model tester broke the first form in two ways. It also took over from an app's own provider whose client had closed, and so [copied a private page](private-subdocument-leaks-after-close.md) into the group. And the end of the older of two providers [left `whenSynced` waiting](replaced-provider-hangs-whensynced.md) for good.
That tester also found that a closed client's provider [silenced the report](closed-provider-hides-stranded-edits.md) of unsaved edits. All three are fixed, but for one form of the leak.

**Test.** `subdocuments-node.test.ts`.

**Cost.** Two providers of one document each have a provider for every loaded subdocument. While both are connected to one board, each edit is uploaded twice, as those of the outer document always were.
