# A wrong snapshot that raced the new round made its loss permanent

Found by seed 110000537 of the runs with wrong snapshots, the only failure among 600 fresh ones. Two writers had yet to hear of an objection, and confirmed a snapshot of the old round over 155 records.
The new round's first covered 151, so it did not replace that one. Relays trimmed by both. Once those records were erased, every later fold had to start from the wrong snapshot too, and a newcomer lacked a saved edit.

Relays now trim by a snapshot that a round has left behind only if a sound one replaces it. They may have trimmed by it before the new round was confirmed, so they also ask for a further snapshot while any record lies only under such a one.
We did not hold the erasure until then, since two writers could keep a relay's disk full for ever that way. The test is `a_wrong_snapshot_that_has_raced_the_new_round_is_left_behind_too`.
