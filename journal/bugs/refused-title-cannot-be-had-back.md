# A refused title could not be exported or sent again

**Found by** a model tester of 230106d0, on the real programs.

**How it showed.** Bob made a board offline, and was removed and added again. The board's edit was saved, and every member listed it with no title.

**Cause.** Refused edits go out again from an app's document, and no app has one for a group's titles.

**Fix.** A device that may write again syncs the index, and gives each refused title under its old date, unless the board has a later one. Those count as unsaved meanwhile, so a flush waits for them. Its own list shows a refused title for a board that has no other.

**Test.** `a_refused_title_goes_out_once_its_author_may_write_unless_the_board_has_a_later_one`, in `crates/sim/tests/edits/unsafe_work/waiting.rs`.

**Cost.** None.
