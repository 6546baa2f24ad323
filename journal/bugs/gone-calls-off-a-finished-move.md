# `apply --gone` called off a move that had ended

**Found by** a model tester, before any release had it.

**How it showed.** After a finished `replace-node` the new machine was lost. `apply --gone` then waited for the old one, which had exited.

**Cause.** The operator's file still had the plan. Only the spare knew the later map, and the command did not ask it.

**Fix.** With `--gone`, it first takes the maps of the list's spares. That alone still failed the tester's script, whose spare had only just started. So it also plans anew if a spare learns a later map while the call-off waits.

**Test.** `a_successor_that_is_lost_after_its_move_has_ended_is_written_off`.

**Cost.** One more round of calls.
