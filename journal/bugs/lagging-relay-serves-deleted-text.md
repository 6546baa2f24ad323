# A relay that is behind gives a newcomer deleted text

Seed 85002099 pointed to it, and a model tester wrote the script. An admin removes the only other writer and adds a guest, whose relay hears late of both epochs. That guest got deleted text in 8 of 10 runs. It is open.

**Cause.** A relay takes no record from after a removal until it knows of that removal. It then enters both epochs at once, and serves the guest before it has pulled the renewal's notices.

**A wrong guess.** The relay seemed to judge the sole writer's confirmation by the earlier members. Judging such notices again in their own epoch changed no run, since they had not arrived.

**What a fix needs.** The add could name the snapshot that it has waited for, so that a relay serves its newcomer only once it has that.
The test is `a_relay_that_hears_late_of_a_removal_gives_a_guest_no_deleted_text`.
