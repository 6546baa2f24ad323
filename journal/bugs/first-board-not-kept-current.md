# A group's first board was kept current only once

A model tester of 230106d0 found it. After `keepCurrent()`, the first of three edits was read, and the other two were not.

**Cause.** Only a list of news starts a reading, and only a hint for the group makes the device ask for one. A first board has its own subscription, so its edits bring a hint for the board in place of that. For a board that was already unread, the device ignored that hint and did not subscribe again.

**Fix.** For a first board that is kept current, a hint renews the subscription, and the answer to that leads to a question for news. In that order no edit falls between the two.

**Test.** `a_first_board_is_read_again_although_it_is_unread`

**Cost.** A subscription for each such hint.
