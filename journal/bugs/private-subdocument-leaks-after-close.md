# A private subdocument was copied into the outer document's group

**Found by** a model tester, on the real programs, three times of three. It came with [a fix](second-provider-loses-subdocuments.md) in f824e1a2, and no release had it.

**How it showed.** Give a document a provider with `subdocs: true`, and one of its subdocuments its own provider for a private group, on a second client. Close that client or sign it out, and type in the subdocument. Every member of the outer group then reads all of it.
With one client it took no edit: close it, open it again, and let a new outer provider sync before the subdocument gets its own again.

**Cause.** A provider withdrew from its subdocument when its client closed, even if the app had made it. The outer provider then took the subdocument over.

**First fix.** A provider that the app had made kept its subdocument until it was destroyed. A later tester showed that edits after its client had closed were then stored nowhere, while the outer provider said `saved`.

It leaked in the same way if the app destroyed that provider and then edited the subdocument, as the tester saw twice. The later tester needed no edit: it destroyed the provider with edits under way, or replaced the outer one.
**Fix.** An outer provider never takes over a subdocument that the app has given a provider for another board, nor any inside it. It remembers the `guid`, since unloading, moving and Undo each make a new document. Edits that such a subdocument gets while it has no provider are `refused`, with an `error`, until it has one again. One whose client has closed counts as none.
That tester also got `saved` for a subdocument's edit that a destroyed provider had never sent, from that provider and from a second one. Both now count it.

A third tester found four faults in that fix.

| Fault | Mended by |
|---|---|
| A new outer provider said `refused`, and `close()` rejected, for a private subdocument that was saved and untouched. | A provider that ends notes whether it had sent everything, until the document next changes. |
| The next outer provider took over one that had been unloaded. | The `guid` is remembered with the outer document, and not with its provider. |
| One on another board of the same group was taken over, so its edits were saved where the app never looks. | Boards are compared, and not groups. |
| Unloading it in the tick of an unsaved edit dropped that with no `error`. | The `error` comes all the same. |

A fourth tester found that a saved document which the app inserts as a subdocument was then called saved, although members saw it empty. An inserted document now counts as edited, and boards of the outer group no longer keep it out. `a saved document that is inserted is` shows both cases.

**Open.** A subdocument whose own provider was for the board that its `guid` names gets no edits of others once that is destroyed. Taking it over at once was undone, since it gave a false `refused` after `discardRefused()`. And one that is unloaded before the outer document has a provider is not remembered. Both have a test that is expected to fail.

**Tests.** `a subdocument with a private board stays out of the group after its client has closed`, and those after it in `web/tests/subdocuments-node.test.ts`.
