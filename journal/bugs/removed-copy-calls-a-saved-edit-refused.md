# A removed copy of a device calls a saved edit refused

**Open.** A model tester found it in the last check of a recorded load, at a21a731: twice among 60,210 edits.

**How it showed.** A restored backup, and a running twin, each had an edit in its outbox that the other copy had seen saved. Each was removed before it sent the edit, and reported it as refused. Every member's board had it.
An earlier tester saw the same three times when a device lost power just after an edit was saved.

**Cause.** The copy holds no receipt, and relays tell a removed device nothing more of the board.

**What would do it.** Relays would have to tell a removed author which of its edits they hold. After a trim only members' snapshots know that. There was no time to try it. The answer errs on the safe side, since the edit stays in the export.

**Test.** `a_removed_backup_does_not_call_an_edit_refused_that_its_original_has_saved` is expected to fail.
