# `sync` exited with 0 while an attachment was only on the device

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** An upload to a further board was refused, and its author became an editor again. `sync` exited with 0 at once, and nobody could get the file.

**Cause.** The board [was not woken](refused-attachment-stays-on-further-board.md). `sync` then opened it, which put the upload back on its way, and asked only whether anything was still refused. `flush_attachments` also stopped at the first board with a refusal.

**Fix.** `sync` ends by waiting until nothing in [the ledger](../ledger-of-unsafe-work.md) is on its way. `flush_attachments` waits for every board.

**Test.** `a_refused_attachment_of_a_closed_further_board_goes_out_once_its_author_may_write`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** None.
