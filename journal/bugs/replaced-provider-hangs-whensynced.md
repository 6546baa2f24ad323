# A subdocument never became synced after its provider was replaced

**Found by** a model tester, on the real programs, three times of three. It came with [a fix](second-provider-loses-subdocuments.md) in f824e1a2, and no release had it.

**How it showed.** Load a subdocument under a provider with `subdocs: true`, make a second such provider, and destroy the first. `subdoc.whenSynced` then never resolved, although nothing was lost. Destroying the first beforehand worked.

**Cause.** Each provider passed its own state on to the subdocument. The old one's last word was "not synced", after the new one had said "synced".

**Fix.** A subdocument is synced while any of the providers that were made for it is.

**Test.** `a subdocument stays synced when the first of two providers ends`.
