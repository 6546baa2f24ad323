# A path with long slots passes for a narrow line (open)

**How it showed.** `a_large_board_cut_at_nine_tenths_resumes_while_a_small_one_stays_live` failed in 1 of about 50 runs on real processes, with a download that crawled at 15 KB a second.

**Wrong guess.** We blamed the least delay, which the window keeps from before the test slows its link. We had even worked out a fixed point, with two parts in flight, and a periodic drain to end it.
A model of the path, written first, showed that a plain rise of 20 to 250 ms never crawls. That is now a test.

**Cause.** The test's link read all that waited, slept for 100 ms, and read again. If one part is read alone, the next waits a whole slot behind it. The model of that gives 15.3 KB a second at 101 ms, as seen, and 10 KB at 100 ms.
Two parts then arrive exactly as on a line of 10 KB a second. Only a third in flight could tell the two apart, and on a real line of 64 kbit/s that keeps typing waiting for 375 ms. The real test mostly passed because parts usually share a write.

**What was done.** The test wanted a line of 655 KB a second, and now has one, as does its twin for attachments. Their assertions are unchanged. The window is unchanged too, and `a_path_with_long_slots_is_not_taken_for_a_narrow_one` is expected to fail.
Slots of 60 ms do no harm in the model.

**Not built.** Parts that arrive late but together could count as a sign of room. A lost segment on a narrow line gives the same sign, and a window that is down to two parts never sees it.

**An attempt.** [The patch](slotted-path-passes-for-narrow.patch) halves the parts of a small window, so that some arrive together, and takes the gap between two such bunches off the queue.
In the model, slots of 100 ms then carry 38 KB a second, those of 101 ms 290 KB, those of 150 ms 18 KB and those of 250 ms 8 KB, where the test wants 420 KB.
It also lets the window on a true line of 64 kbit/s grow to 2,903 bytes when parts are bunched, which fails `parts_that_arrive_together_do_not_pass_for_a_faster_link` and would delay keystrokes. So it was left out.
