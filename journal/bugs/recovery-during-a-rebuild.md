# A recovery that began during a rebuild said at once that it was done

**How it showed.** `an_objector_edits_restarts_and_is_demoted_before_it_has_read_the_board_afresh` failed once changes were quicker: `is_recovering` was false while the device could fetch no snapshot. The first guess was that the script no longer reached its state.

**The cause.** The restarted writer's audit objects by itself and begins a new round. With the quicker promotion, the script's `recover_board` fell just after that round had made the device begin a rebuild. A rebuild sets `Footing::records` to zero, which `start_earliest` took for a board that rests on no later snapshot. So the recovery ended while the app still saw the old copy, and without its look at a second relay.

**The fix.** An objector that shows an interim board starts from the earliest snapshot too, and so is recovering until it has read the board.

**Tests.** That script, unchanged. It meets this order by its timing, and no script forces it.
