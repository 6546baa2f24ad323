# On a closed further board, a refused attachment did not go out when its author could write again

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob's attachment was refused while he was a viewer. As an editor again he stayed connected, and after 40 s it had not left.

**Cause.** A new epoch woke only the boards that were open or had a queue. Work that is set aside has none.

**Fix.** It wakes every board in [the ledger](../ledger-of-unsafe-work.md).

**Test.** `a_refused_attachment_of_a_closed_further_board_goes_out_once_its_author_may_write`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** None.
