# A reader stayed at a relay that spoiled every page

**Found by** the simulator, in seed 6455045 at b09d033.

**How it showed.** A device on a slow link had not caught up a minute after the last fault. Its relay told two stories of its own log, and changed one record in each page.

**Cause.** A changed page fits at its start, and only the next shows the change. The reader then stepped back and read the same again. It allowed two such steps for each log, since a move between honest relays explains as many.
The liar had three logs, and a page took 4 s. The device left after 27 s for being stuck, which is soon forgiven, so it came back, and lost there what it had read elsewhere.

**Fix.** Nothing explains a page that does not follow the same relay's last one. The reader leaves at once, and avoids that relay as one that has lied. With only this change the seed comes to rest in 18.5 s.

**Wrong guess.** The trace shows two cursors for one board, and we first took the one that checks a snapshot for the reader's. The liar's cuts played no part.

**Test.** `names::a_reader_leaves_a_relay_whose_page_does_not_follow_its_last_one`.

**Cost.** None.
