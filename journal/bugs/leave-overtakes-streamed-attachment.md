# `leave()` overtook a file that was being added

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob left while 6 MB were being streamed in. The change committed in 0.1 s, and the file was dropped.

**Cause.** The change waited only for the outbox, which an attachment enters with its last byte. Postponed edits were missed too.

**Fix.** It waits for [the ledger](../ledger-of-unsafe-work.md), which has both. A draft that is abandoned leaves it.

**Test.** `a_leave_waits_for_an_attachment_that_is_being_handed_over_until_it_is_saved_or_abandoned`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** A stream that stalls holds the change up until it is aborted, or its tab closes.
