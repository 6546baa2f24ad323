# Destroying a subdocument's provider left the outer one `saved`

**Found by** a model tester, as a lead.

**How it showed.** An app gave a subdocument a provider, disconnected that, typed and destroyed it. The outer provider said `saved`, and nothing held the words.

**Cause.** The outer provider looked at a subdocument again only at its next edit.

**Fix.** A provider that is destroyed with unsent edits tells the documents around its own, as such an edit would. They sync it with `subdocs: true`, and are `refused` without.

**Test.** "a document is not saved once a subdocument's provider is destroyed with unsent edits", in `web/tests/saving.test.ts`.

**Cost.** None.
