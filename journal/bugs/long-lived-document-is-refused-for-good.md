# A document that had typed 2^31 letters could save nothing more

**Found by** a model tester of 0.7.0. A bot replaced a report of 1 MB in one open document, and the 2,065th and every later edit were refused. They were missing from the export too.

**Causes.**

- A Yjs client's clock counts all that it has ever inserted, and Yjs keeps one client for a document's life. Members take no clock past 2^31, since `yrs` subtracts clocks as signed 32-bit numbers.
- The core cannot read such an update, so the export left it out. The review of refused edits used that same export to ask whether the board had them all by now. It found nothing missing, and erased them.

**Fix.** The provider gives a document or subdocument a new client between transactions, once its clock passes 2^30. A `yrs` document cannot change its client, so the SDK rebuilds the board then.
An update that the core cannot read never counts as held. The package merges those into the export with Yjs, which has no such limit. `board.refusedEdits()` gives every refused update by itself, also one whose ids the board has used otherwise, which no single update can hold beside the board.

**Not chosen.** Raising the limit would have broken every reader on `yrs`, and those of release 0.7.

**Other counters.** Edits' numbers, rows and epochs have 64 bits. A cursor's patches have 32, and start again with each base.

**Tests.** `web/tests/long-lived-documents-node.test.ts`, and `a_board_that_has_typed_billions_of_letters_while_open_goes_on_saving`.
