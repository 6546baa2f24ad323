# A device looped for good if it lost the majority during an add

**Found by** a sweep of fresh seeds on 0.8. Seed 770001717 was still running after a minute of processor time.

**How it showed.** An admin's device never ended a turn, so the app would have frozen with a core at full load. It takes an add or a link that has its list of boards, a board that is kept current and of which the device has no writer's record yet, and the loss of the majority while that board is read.

**Cause.** Without a majority, the board's reading is put off. Before a share, `is_listed_for_share` asks for a proof of each such board, and `seek_proof` queued a check. `choose_check` started none for a board that was put off, and woke the group, whose share queued it again in the same turn. A debugger's breakpoints on the hung seed showed that circle.

**Fix.** Only the reading waits for a majority, and the proof is fetched all the same. Not queuing the check would also have ended the loop, but the share would then have passed over a board that may hold deleted content.

**Test.** `an_add_meets_an_unproven_board_whose_reading_waits_for_a_majority`, which hangs without the fix. Four simpler scripts did not: with the relays down from the start the list never completes, and beside full disks the board still syncs.

**Cost.** One small page is fetched in that case.
