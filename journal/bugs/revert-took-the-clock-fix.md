# A long-lived board of the Rust SDK still ran out of Yjs's clock

**Found by** a model tester of 0.8.0. A bot's edit that passed 2^31 letters failed, and was not kept.

**Cause.** The SDK's half of that fix, with its test, had been committed by mistake with the yielding `board set`. When that was taken back, so were they.

**Fix.** Both are back: `Board::edit` shows the board afresh, under a new client, once half of the clock is used.

We read the three other commits since 0.7.0 that take something out. Each removes only its own subject, and keeps that as a patch in the journal.

**Test.** `a_board_that_has_typed_billions_of_letters_while_open_goes_on_saving`.
