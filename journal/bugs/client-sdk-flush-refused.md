# The SDK's `flush` succeeded for refused work

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** After a demotion, `flush` and `flush_attachments` returned `Ok`, and the upload's `Pending` never ended.

**Cause.** They waited for an empty outbox, and a refusal empties it.

**Fix.** They fail while the core counts [refused work](client-export-after-refusal-is-empty.md#the-rule). An upload's `Pending` fails when it is refused or removed. Work in a group that has forked is refused too, where it used to wait for ever. `tessellate sync` exits with 1 while any is held, and `board discard` erases it.

**Test.** `crates/tessellate/tests/end_to_end/unsaved_work.rs`: `every_wait_fails_for_refused_work_until_it_is_discarded`.

**Cost.** A script that runs `sync` now fails after a refusal, until `board discard`.
