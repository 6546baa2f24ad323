# A former member's export lacked own edits that had turned out to be saved

**Found by** a model tester of the fixes after 0.6.0, on the real programs.

**How it showed.** A removed device called some edits refused, and then learnt that they counted. `board export --yjs` exited with 0 and left them out.

**Cause.** A refusal marks the edit's ids to be shed, and taking it back left that mark.

**Fix.** Taking a refusal back takes the mark off.

**Test.** `a_former_members_export_has_the_edits_that_turned_out_to_be_saved`.

**Cost.** None.
