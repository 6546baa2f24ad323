# Repeated chunks passed for a whole blob

**Found by** a model tester, who tried to break the [fix for large edits](large-edit-outruns-its-blob.md) on the real programs. No relay lied.

**How it showed.** An upload of 16 chunks was cut short at two relays, which each kept the same first 11. Two others then saved it, a writer read it, and those two went down.
The writer's next edit was saved, and no synced board had it. Once both disks had been lost in turn, neither edit could be read again.

**Cause.** The reader added up the lengths of a witness's logs, so 22 records passed for all 16 chunks. It counted three holders, uploaded nothing, and deleted its copy.

**Fix.** A download notes how far it had read each log that gave it a chunk. A relay holds the blob only if it names those heads, or later ones. If that is wrong, the reader only uploads the blob once more.

Attachments that are in doubt after [a loss of records](ops-k5-restore-all-five.md) had the same test. They now need those heads, or one log that is as long as the blob.

| Other option | Why not |
|---|---|
| Compare with the download's cursor | It starts again after a change of relay, while the chunks stay. It can then name only the log that gave the last few. |
| Take the longest log | One log can hold a chunk twice, sealed in two epochs. An upload that moved on to another relay has no log of the full length. |
| Relays count distinct chunks | That takes a new row for each blob, or reading up to 1 GiB for each witness. |

**An author's own attachment** has no such heads, and its routine question added up the logs. That missed a loss if all five relays went back to the middle of an interrupted upload.
The author now asks its relay how many records it holds as the upload ends. If there are repeats, it asks all and keeps the second highest count, since a liar could name any. Later questions go by that count.
It costs one witness for each attachment of over 8 KiB. A device that stops between the third receipt and the answer has no count, and goes by the chunks as before. `half_an_upload_that_was_sent_twice_does_not_pass_for_whole` shows it.

**Test.** `repeated_chunks_do_not_pass_for_a_whole_blob` in `crates/sim/tests/edits/synced.rs`.
