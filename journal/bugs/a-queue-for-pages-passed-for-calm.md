# A device that queued for a page took the wait for calm, and moved

`a_crowd_that_waits_for_backfill_is_served_once_and_holds_up_no_live_work` failed with `TESSELLATE_SIM_FOUND_ALONE=1`: 80.4 MB were served, against a limit of 80 and a need of 77.6.
We suspected the new queue for bulk parts, the look for a nearer relay on first use, and more readings at once. The traces showed an older fault instead.

A device moves to its board's gateway once no bulk has arrived for 3 s. In a crowd a page takes longer than that. `Crowded` holds a device back, but the first 64 in a queue are not told, and a device in use ignores it.
So devices hung up just as their page was served, and queued for it again at the other gateway. How many did so depended on timing, and the test passed again a few commits later without a fix.

With [the patch](a-queue-for-pages-passed-for-calm.patch), a device that is otherwise well served dials no better gateway or relay while a page is owed, for up to 15 s after asking. One whose relay is silent, busy or stuck leaves as before.

| Run | Readers of 160 that were sent a page twice, before | After |
|---|---|---|
| The commit that failed, without and with the variable | 7 and 14 | Not run |
| The commit before the fix, without and with it | 4 and 0 | 0 and 0 |
| The same with seed offsets 1 and 2 | 0 and 1 | 0 and 1 |

The last reader finishes within 0.3 s of when it did before. The link keeps one time for all topics, so a page of one board ends the wait for another's.
The one repeat that is left is no move: a reader that was not told of the crowd asked again after 3 s, just as its page arrived.

**The patch was taken out again.** With it, `a_reader_stays_at_the_relay_where_it_gets_back_a_retired_log` fails: its reader moves 0.2 s later, and is not synced 10 s after that. It fails with eight other seed offsets too, and passes with all of them without the patch. At its new relay the reader gets only empty pages. We have not found out why.
