# A mistyped id of a further board made a new board

**Found by** a model tester, on the real programs.

**How it showed.** `board set` exited with 0, and the value was on an untitled board that nobody looked at.

**Cause.** Any id opens an empty board, since a board's title may come after its id.

**Fix.** A command that edits first looks for the board in the group's list, and exits with 1 if a synced list lacks it. Without a majority it cannot tell, and edits must go on, so it proceeds. Apps get their ids from calls, and are not checked.
At first readers were refused too, which broke a script that polled for a new board.

**Test.** `a_mistyped_id_makes_no_board`.

**Cost.** An edit of a further board opens the group's titles too.
