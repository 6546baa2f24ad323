# A share skipped a board that only two relays held

A model tester pointed to it by reading `look_for_proof`, and a script then showed it.

**How it showed.** Bob deleted text on a new board, which two relays saved. Ann's relay lacked the board, so her add renewed nothing, and the guest read the text.

**Cause.** A share's list of boards ended with the first answer of another relay. If only that relay listed the board, an empty page from the own relay passed for proof that it was made up, and that verdict outlived the share.

**Fix.** A share asks all relays in reach for their lists, and waits as a sync does: for a majority, and 0.7 s for the rest. Two listers make the device wait for its relay. Each share forgets earlier verdicts.

**Cost.** Two more signed answers for each share, and up to 0.7 s beside a silent relay.

**Test.** `a_share_renews_a_saved_board_that_its_own_relay_and_two_others_lack`.
