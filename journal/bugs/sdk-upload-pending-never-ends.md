# An upload's `Pending` never ended if another member removed the attachment

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob awaited an upload of 40 MB, which Alice removed. He still waited 60 s later.

**Cause.** The outbox dropped the upload with no event.

**Fix.** After each turn the SDK ends the waits for attachments that the device no longer has, whatever took them. A new event would have broken programs that match on all of them.

**Test.** `the_wait_for_an_upload_ends_when_another_member_removes_it`, in `crates/tessellate/tests/end_to_end/unsaved_work.rs`.

**Cost.** One look-up in memory for each awaited upload in each turn.
