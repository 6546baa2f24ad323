# A guest read the deleted text of a board that its inviter had seen only empty

A model tester found it in plain use, in 3 runs of 3. Alice looks at a new board, Bob writes and deletes there, and Alice adds a guest.

**Cause.** A share skipped each board with no known deletion and no mark of news. A board without a cursor is unread without such a mark.

**Fix.** A share skips only a board that it has evidence of having read through (`is_read_through`). Each share therefore opens the empty boards that the admin has looked at.

**Test.** `a_share_renews_a_board_that_its_admin_has_seen_only_empty`.
