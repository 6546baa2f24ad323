# A version was dropped while its maker was away

**How it showed.** A model tester of 230106d0 found it. A member erased a board and closed the app for eight days. The version of the board as it was left never appeared.

**Cause.** Any writer ended a version that had been unfinished for a week.

**Fix.** An unfinished automatic version goes after 90 days, when a listed one would too. A named one goes only once its maker may not write. So neither races a listing.

**Test.** `its_maker_finishes_it_after_weeks_away` in the simulator. `a_named_one_is_given_up_only_once_its_maker_may_not_write` has the rest.

**Cost.** A lost device's draft keeps its chunks and its attachments for that long.
