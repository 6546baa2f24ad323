# A removed copy of a device calls a saved edit refused

A model tester found it in the last check of a recorded load, at a21a731: twice among 60,210 edits.

**How it showed.** A restored backup, and a running twin, each had an edit in its outbox that the other copy had seen saved. Each was removed before it sent the edit, and reported it as refused. Every member's board had it.
An earlier tester saw the same three times when a device lost power just after an edit was saved.

**Cause.** The copy holds no receipt, and relays tell a removed device nothing more of the board.

**Fix.** A refused edit stays refused, which is what tells an app to keep the work and offer an export. Beside that the device says that it *may be saved*, until a sync shows that the board lacks it.
A viewer soon finds out. A removed device never does.

| Option | Why not |
|---|---|
| Ask relays which of its edits they hold | The copy has no digest, since each sealing differs. Relays would search a log by stream and number, two would have to sign, and after a trim only members' snapshots know. It would still need "unknown". |
| A fourth state, `Unknown`, for edits that were in the outbox at the start | It was built first (0a573fe9), and a model tester took it out. An exhaustive `match` on `EditState` no longer compiled. Worse, a program that did compile saw `refused == 0` and no `EditRefused` after a restart, and could clear the only copy of the work. |
| Doubt only edits from before the start | That was the first fix's rule, and it left two wrong answers: an original that runs on offline while its copy saves the edit, and one run whose receipts are lost before its removal. |
| Also doubt what this run has sent | It mends the second, but no device can know that it has not been copied. Doubting all needs no bookkeeping. |

Attachments are only called refused, and go out by themselves if the device may write again.

**Tests.** `a_removed_copy_does_not_deny_an_edit_that_its_twin_has_saved`, `a_removed_writer_does_not_deny_an_edit_whose_receipts_were_lost`, `a_backup_that_may_still_read_finds_out_which_of_its_edits_were_saved` and `an_edit_from_before_a_restart_is_refused_like_any_other`.
The simulator checks every removed device's refusals, and `backup-calls-saved-edit-refused` plants the bug.

**Still open.** A model reviewer found that this only narrows the bug: the edit is still called refused, with a flag beside it, and the simulator's check proves little, since every removed device sets the flag.
An edit that the command line had put off is kept through `keep_refused`, which never sets it. So `a_removed_backup_does_not_call_an_edit_refused_that_its_original_has_saved` is expected to fail again.
