# An attachment that was given up went from `local` to `saved`

A model tester of 6dba9c2 found it while testing the clients.

**How it showed.** An editor added an attachment offline and was made a viewer. The state became `saved`, and other members waited for the attachment for ever.

**Cause.** The outbox dropped an attachment's chunks with no row and no event.

**Fix.** The upload is set aside as [refused work](client-export-after-refusal-is-empty.md#the-rule), raises `AttachmentRefused`, and starts again when the device may write.

**Test.** `crates/sim/tests/edits/refused_work.rs`: `a_refused_attachment_goes_out_once_its_author_may_write_again`.

**Cost.** An attachment whose edit stays refused is uploaded all the same.
