# Uploads to a slow bucket ran out of time together

**Found by** a model tester of 230106d0.

**How it showed.** At 5 Mbit/s the link carried 123 MB, and only 2 to 12 of 32 MB arrived.

**Cause.** Sixteen uploads shared the link, and each had 30 s in all.

**Fix.** A node begins with one upload at a time. Each quick success allows one more, up to 16, and each upload that takes 10 s halves the number. Refills share that limit. A download fails only after 30 s without progress, or 300 s in all. In the same case all 32 MB then arrived, the link carried 46 MB, and 6 calls failed where 65 to 75 had.

**Test.** `uploads_over_a_narrow_link_do_not_run_out_of_time_together`.

**Cost.** After a start it takes 15 uploads to reach the full number. One object must still go up within 30 s, which takes 0.6 Mbit/s.
