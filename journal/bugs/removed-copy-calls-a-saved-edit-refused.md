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

**That only narrowed the bug,** as a model reviewer found: the edit was still called refused, with a flag beside it. An edit that the command line had put off did not even get the flag.

## The second fix: learn the truth

The first option above was dismissed too quickly. Nobody has to sign anything new, since fences and endorsements are signed already. One relay hands over the evidence, and the device checks it (`outbox/fenced.rs`, and `serving/own_edits.rs` at the relay).

| Question | Answer |
|---|---|
| Why not ask whether relays hold the record? | They all hold a removed writer's late edit too, and a liar can plant a record under any header. |
| Why three fences, where members need two? | A liar could show its fence to the author alone. The author would call an edit saved that no member counts. |
| What is left after a trim? | We first meant to have relays count streams as they erase. Unless they checked every signature, a liar could fill a gap with a forgery. So the snapshot's two writers count instead, in a tally that lies in the clear. It costs 18 bytes for each stream, and one record in each snapshot. |
| Why does the notice's digest have two steps? | The device must see that the tally's root is endorsed. The whole notice would tell it the ids of large edits that it was never sent. |
| Why ask at the start of each session? | The answer then precedes the removal, and no state in between is needed. It costs 48 bytes for each board with unsaved edits. |
| Why not hold the refusal back when the removal comes live? | A program could see that it is removed, find nothing refused, and clear the only copy. So that refusal is reported, with the flag, and taken back half a second later. |
| How does a backup find a put-off edit? | The original makes it under an id that the backup cannot know. So it sends an empty *marker* behind it, in a stream that is named after the request, and the backup asks for that. Our first try judged it by the fences, and failed: such a backup has never joined, and knows no epochs. So a marker leaves only once the edit is saved, and its signature is the proof. |

**What remains is "refused, and may be saved", which is true.** No design can do without that answer. A removed device whose relay lies, or lacks the record, sees the same bytes whether or not two relays out of its reach have saved its copy's edit.
It is also given for a large edit until a snapshot has it. Edits are asked about again in each session. A put-off edit at first got only one question. Each is now refused by itself, with its marker, and is forgotten once that is found, unless a later refused edit of its key builds on it. `find_postponed_edit_made_beside` ends with that case.

**Tests.** `a_removed_backup_does_not_call_an_edit_refused_that_its_original_has_saved` and its neighbours, and `a_removed_backup_calls_only_those_postponed_edits_refused_that_its_original_has_not_made`.
The simulator's checks that a saved edit is on two disks and reaches every member cover the new answer. `two-fences-make-an-edit-saved` plants a bug in it.

At first a marker followed only an edit of a synced board. It then followed any that two relays could save, as `a_removed_backup_finds_the_postponed_edit_that_its_original_made_beside_two_relays` shows. With one relay it would have held up every later edit.
It now follows every such edit. While the relay is alone, waiting markers move to the back of the outbox, which costs a row for each of them with every edit. `so_it_does_with_one_that_was_made_beside_one_relay` and `a_marker_holds_up_no_edit_beside_one_relay` show it.

An edit that release 0.5 sent as a blob also stays "refused, and may be saved" until a snapshot has it. Fences prove only its record, which may have gone ahead of the blob, and relays tell a removed device nothing of blobs. Counting the record alone would call an edit saved that nobody can read.
Witnesses' counts would not do either, since [chunks repeat](repeated-chunks-pass-for-a-blob.md). The device would have to download its blob again, so relays would have to serve blobs to removed devices. We did not build that for outboxes of 0.5, whose answer the next snapshot mends.
We tried counting the record alone. `nor_one_that_an_earlier_release_sent_as_a_blob` then passes, and so do the other 45 scripts with blobs in their names, so none of those guards against the worse answer. An app could then erase the only copy of an edit, so it stays out.

## Long logs

One answer covered 16 MiB of logs and 2 MiB of own records, and each repeat of the question covered the same. So the edit stayed refused until a snapshot had it.
A larger limit would let a removed device hold up a node's turn. The answer now says where each log's search stopped, and the device asks for the rest (`outbox/fenced_pages.rs`).
It keeps only records that it has signed, each once, and stops at two million digests, since a liar could otherwise fill its memory. That is 400 times the number of records at which relays ask for a snapshot.

`a_removed_backup_finds_its_saved_edits_in_a_long_log` shows it, and `fenced-edits-end-at-the-first-page` plants the old behaviour.
