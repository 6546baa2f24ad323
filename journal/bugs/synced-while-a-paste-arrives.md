# A board stayed synced for 20 s while a paste arrived

**Found by** the developers, when they made [the status follow what a device knows](../a-status-that-is-true-now.md).

**Cause.** Live records come in order, so no gap shows that more are queued. Only the next routine round of witnesses did.

**Fix.** The first part of a run names its board. Once such bulk has been arriving for 1 s, the device asks witnesses, whose answers overtake it. The status follows 2.5 s after they name more.

| Other option, not built | Why not |
|---|---|
| Count an unfinished run as a lag. | The board would be synced again between two runs of one paste. |
| Have the gateway say what it holds back. | It needs a new message, and does nothing at relays of 0.6. |

**Test.** `a_slow_reader_is_not_synced_while_it_knows_that_it_lacks_a_saved_paste` now allows 5 s, where it allowed 30 s.

**Cost.** One more round of witnesses for each board in each spell of slow bulk. A second paste in the same spell, or a run that waits whole behind other bulk, is still noticed only by the routine round.
