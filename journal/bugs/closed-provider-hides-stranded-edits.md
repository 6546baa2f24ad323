# A closed client's provider hid that a subdocument's edits were unsaved

**Found by** a model tester, on the real programs, three times of three at both 4e2fea6b and 902daf62.

**How it showed.** Make a provider with `subdocs: true`, and close its client without destroying it. Give the document a provider without `subdocs` on a new client. Add a subdocument and type into it in that tick. `whenSaved()` resolved and no error came, but members got an empty page.

**Cause.** The closed provider still made an inner provider for the new subdocument. Its start told the live one to stop counting those edits as stranded.

**Fix.** An inner provider of a closed client does not start, so the edits are reported as refused.

**Test.** `nor on those that a closed client’s provider would make`.
