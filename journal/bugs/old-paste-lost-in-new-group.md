# A paste that release 0.5 had queued was called saved, and no member could read it

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** An app of 0.5 pasted 100 kB into a board that 0.6 had made, before it had joined. After its upgrade the paste was `saved`. Other members' boards were synced and empty, and lacked all that was typed into the paste too.

**Cause.** Release 0.5 queues a large edit as a blob with a short id. A group that began under the fourth rules takes no such blob, so every reader dropped its chunks. Only readers asked whether it does.

**Fix.** Sender and reader now ask one function, `Core::is_readable`. Before anything of such a backlog leaves, the outbox replaces it by fragments.
Where the blob has gone out already, only the author's board names it as merged. When that board is next opened, it treats the edit like one that relays have lost: it publishes all that it holds, and reads the logs afresh. A stored mark for each blob keeps that to one time.
Without the mark, a member who removed a made-up short id would have had every writer publish the board at each opening.

**Test.** Both tests in `crates/sim/tests/edits/unsafe_work/old_pastes.rs`.

**Cost.** A board that needs mending is uploaded once in full, and its app gets one `reset`. The unreadable record stays in the log.
