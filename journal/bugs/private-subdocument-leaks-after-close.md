# A private subdocument was copied into the outer document's group

**Partly open. Found by** a model tester, on the real programs, three times of three. It came with [a fix](second-provider-loses-subdocuments.md) in f824e1a2, and no release had it.

**How it showed.** Give a document a provider with `subdocs: true`, and one of its subdocuments its own provider for a private group, on a second client. Close that client or sign it out, and type in the subdocument. Every member of the outer group then reads all of it.
With one client it took no edit: close it, open it again, and let a new outer provider sync before the subdocument gets its own again.

**Cause.** A provider withdrew from its subdocument when its client closed, even if the app had made it. The outer provider then took the subdocument over.

**Fix.** A provider that the app has made keeps its subdocument until it is destroyed.

**Still open.** If the app destroys that provider and then edits the subdocument, it leaks in the same way. The tester saw that once at 4e2fea6b and once at 902daf62, and by reading the code still does it. No test shows it, and release 0.6.0 was not tried.
The tester suggests that a subdocument which has ever had the app's own provider is never taken over, and that its edits count as refused while it has none.

**Test.** `a subdocument with a private board stays out of the group after its client has closed`.
