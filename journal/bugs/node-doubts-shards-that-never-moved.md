# A node that gained shards doubted those that never moved

**How it showed.** `a_board_is_undisturbed_while_its_owner_gives_up_and_gains_all_the_shards_around_it` failed in a group that was founded in two epochs. One reader was told to come back in 200 ms.

**Cause.** The giver had lived more lives than the heir knew. On hearing of them the heir began another, which cleared its note of the shards that it had followed all along. It then asked its peers before it served their readers.

**Fix.** It keeps that note for the shards that are still intact. A rival's shards are not, and on an old disk none are.
