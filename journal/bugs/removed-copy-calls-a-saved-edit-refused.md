# A removed copy of a device calls a saved edit refused

A model tester found it in the last check of a recorded load, at a21a731: twice among 60,210 edits.

**How it showed.** A restored backup, and a running twin, each had an edit in its outbox that the other copy had seen saved. Each was removed before it sent the edit, and reported it as refused. Every member's board had it.
An earlier tester saw the same three times when a device lost power just after an edit was saved.

**Cause.** The copy holds no receipt, and relays tell a removed device nothing more of the board.

**Fix.** An edit that was in the outbox when the device started has a past that the device cannot know. If the right to write is then lost, it is `Unknown` and not `Refused`.
It is kept, exported and guarded against signing out like a refused one. A device that can still sync the board, such as a viewer, makes it `Refused` if the board lacks it.

| Option | Why not |
|---|---|
| Ask relays which of its edits they hold | The copy has no digest, since each sealing differs. Relays would search a log by stream and number, two would have to sign, and after a trim only members' snapshots know. It would still need "unknown". |
| Call every unsaved edit unknown | An edit that is made and turned down in one run is the usual case, and its answer would get worse. |
| A fifth save state in the package | Apps that offer an export on `refused` would stop doing so for an edit made offline before a reload. The state stays `refused`, and `mayBeSaved` says the rest. |

**What is left.** The mirror image: an original that keeps running offline while its disk is copied, whose copy saves the edit. It cannot know that it was copied. Attachments are still only called refused, and go out by themselves if the device may write again.

**Tests.** `a_removed_backup_does_not_call_an_edit_refused_that_its_original_has_saved` and `a_backup_that_may_still_read_finds_out_which_of_its_edits_were_saved`. The simulator checks every copy's refusals, and `backup-calls-saved-edit-refused` plants the bug.
