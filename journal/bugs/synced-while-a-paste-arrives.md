# A board stayed synced for 20 s while a paste arrived

**Found by** the developers, when they made [the status follow what a device knows](../a-status-that-is-true-now.md).

**Cause.** Live records come in order, so no gap shows that more are queued. Only the next routine round of witnesses did.

**Fix.** The first part of a run names its board. Once such bulk has been arriving for 1 s, the device asks witnesses, whose answers overtake it. The status follows 2.5 s after they name more.

| Other option, not built | Why not |
|---|---|
| Count an unfinished run as a lag. | The board would be synced again between two runs of one paste. |
| Ask about every open board while bulk arrives. | It costs a narrow line three witnesses for each board every few seconds, with or without a paste. |

**Test.** `a_slow_reader_is_not_synced_while_it_knows_that_it_lacks_a_saved_paste` now allows 5 s, where it allowed 30 s.

**Cost.** One more round of witnesses for each board in each spell of slow bulk.

## On a busy line

That noticed only the first run of a spell, and only once it had begun. So a gateway now sends `Queued` ahead of each run of over 12 KB that it holds back. The device counts those, and asks witnesses if one has not come after 1 s. Devices of 0.6 skip the message, and at a gateway of 0.6 only the first fix works.

| Seconds from saving until `synced` is false, at 64 kbit/s beside three downloads, in three worlds | Before | After |
|---|---|---|
| The first paste | 4.4 to 6.6 | 4.0 to 4.3 |
| A second paste | 23.3 to 24.9 | 3.9 to 4.1 |

**Tests.** `a_reader_whose_line_is_busy_is_not_synced_without_a_saved_paste_or_a_second_one`, and `large_edits_that_arrive_quickly_cost_no_rounds_of_witnesses` for the opposite mistake.

**Cost.** About 40 bytes for each such run, and a round of witnesses for each paste that takes over 1 s.
