# A hire read deleted text in a space with a few dozen boards

**Found by** a model tester, on real relays. A lone writer deleted a word on each of 40 boards and added a viewer. The add took 10 s, and the viewer got the word from 5 boards.
With a second writer online it was 26 of 40. The command line leaked too, with 30 boards.

**Cause.** A device opens four boards at a time by itself, and each kept its place for 3 s after its snapshot. The whole space had 10 s, and so had each board, from the moment that it joined the queue. The only script had eight boards.

**Fix.** A board gives up its place at once while another waits. The space asks for four renewals at a time, so a board's own 10 s begin with its turn.
Our first fix queued only closed boards, and leaked 20 of 150 that were closed just as the add began. The space's wait needed a new rule:

| Option | Verdict |
|---|---|
| Keep 10 s for the space | Any size that fits has a larger one that leaks. |
| Give each board 10 s | An absent confirmer costs 3 s for every four boards, and nothing is gained by the wait. |
| Start the 10 s again whenever a board ends clean | Unread boards without deletions would keep that same useless wait alive. |
| Give back the time that a board took, if it ended clean | Chosen. The add waits for as long as waiting helps. |

**Tests.** `a_hire_waits_for_more_renewals_than_fit_in_the_wait_for_one` and `a_hire_does_not_wait_for_an_absent_writer_on_board_after_board`.
