# A board that had fallen far behind stayed synced

Seed 181006393 at 230106d0 showed it, and a model reviewer traced it. A reader at 64 kbit/s lacked a saved edit for over 80 s, had heard of it from all five relays, and said synced and caught up throughout.

**Cause.** Both fields were set when a sync ended, and only a new sync cleared them. A timed renewal trusted the same flag. Its downloads went ahead of the page that it needed, so it failed and began again.

**Fix.** The status is [worked out from what the device knows](../a-status-that-is-true-now.md). No timed renewal starts while the feed is behind.

**Tests.** `a_slow_reader_is_not_synced_while_it_knows_that_it_lacks_a_saved_paste`, and `a_reader_that_keeps_up_with_a_typist_stays_synced` for the opposite mistake. The renewal's loop has no script.

**Cost.** An app can see `synced` go false and true again without a reconnection.
